"""1413. A retry or a fallback of another call hides a service's error.

POST /charge fails and is never retried, and ledger then fails for lack of the charge. Between them, by the field
`shape`:
- other-span: GET /rates of payment succeeds on its second attempt;
- other-fallback: GET /rates of payment falls back to cached rates;
- other-service: shipping retries a call of its own, and payment only serves GET /rates. In the control, POST /charge
itself is retried in the failed span or in a new one, or has a fallback, so ledger has the first error.
"""

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_acceptable,
    run_main,
)

REQUEST_COUNT, FAILURE_INTERVAL = 420, 7
CHARGE, RATES = {"method": "POST", "route": "/charge"}, {"method": "GET", "route": "/rates"}
# Each event is (milliseconds, service, span number, level, message, fields).
TRIGGER_EVENTS = {
    "other-span": [
        (2400, "payment", 2, "info", "request received", RATES),
        (2500, "payment", 2, "info", "retrying the rate lookup", RATES | {"attempt": 2}),
        (2700, "payment", 2, "info", "rates loaded", RATES),
    ],
    "other-fallback": [
        (2400, "payment", 2, "info", "request received", RATES),
        (2500, "payment", 2, "warn", "falling back to cached rates", RATES),
        (2700, "payment", 2, "info", "rates loaded", RATES),
    ],
    "other-service": [
        (1800, "shipping", 4, "warn", "retrying the carrier", {}),
        (1900, "shipping", 4, "info", "label printed", {}),
        (2600, "payment", 2, "info", "request received", RATES),
        (2700, "payment", 2, "info", "rates loaded", RATES),
    ],
}
CONTROL_EVENTS = {
    "same-span": [
        (2500, "payment", 1, "info", "retrying the charge", CHARGE | {"attempt": 2}),
        (2700, "payment", 1, "info", "card charged", CHARGE),
    ],
    "same-route": [
        (2400, "payment", 2, "info", "request received", CHARGE | {"attempt": 2}),
        (2700, "payment", 2, "info", "card charged", CHARGE),
    ],
    "caller-retries": [
        (1800, "checkout", 0, "warn", "retrying payment", {}),
        (2400, "payment", 2, "info", "request received", CHARGE),
        (2700, "payment", 2, "info", "card charged", CHARGE),
    ],
    "same-fallback": [
        (2500, "payment", 1, "warn", "falling back to the second provider", CHARGE),
        (2700, "payment", 1, "info", "card charged", CHARGE),
    ],
}


def list_events(number, events_by_shape):
    events = [
        (0, "checkout", 0, "info", "checkout started", {}),
        (1000, "payment", 1, "info", "request received", CHARGE),
    ]
    if number % FAILURE_INTERVAL:
        return events + [
            (1200, "payment", 1, "info", "card charged", CHARGE),
            (4000, "ledger", 3, "info", "booking", {}),
            (4200, "ledger", 3, "info", "booked", {}),
            (5500, "checkout", 0, "info", "checkout completed", {}),
        ]
    shape = list(events_by_shape)[number // FAILURE_INTERVAL % len(events_by_shape)]
    return [
        *events,
        (1200, "payment", 1, "error", "charge failed: provider timeout", CHARGE),
        *events_by_shape[shape],
        (4000, "ledger", 3, "info", "booking", {}),
        (4200, "ledger", 3, "error", "cannot book the order", {}),
        (5500, "checkout", 0, "error", "order failed", {"shape": shape}),
    ]


def check_behaviour(is_control):
    events_by_shape = CONTROL_EVENTS if is_control else TRIGGER_EVENTS
    with Cluster(["checkout-1", "payment-1", "shipping-1", "ledger-1"]) as cluster:
        start = get_past_second(50 * MINUTE)
        for number in range(REQUEST_COUNT):
            for milliseconds, service, span, level, message, fields in list_events(number, events_by_shape):
                cluster.append_lines(
                    f"{service}-1",
                    [
                        format_event(
                            start + number * 6 * SECOND + milliseconds * MILLISECOND,
                            service,
                            message,
                            level,
                            trace_id=format_trace_id(number),
                            span_id=format_span_id(5 * number + span),
                            parent_span_id=format_span_id(5 * number) if span else None,
                            **fields,
                        )
                    ],
                )
        cluster.start_agents()
        results = {
            shape: cluster.run_query("traces", f'{{"order failed" shape:{shape}}}', "--by", "first_error.service")
            for shape in events_by_shape
        }
    expected = {"ledger" if is_control else "payment": REQUEST_COUNT // FAILURE_INTERVAL // len(events_by_shape)}
    return all(
        is_acceptable(result, result.get_group_counts("first_error.service") == expected, is_control)
        for result in results.values()
    ), (
        f"expected {expected} for each shape; "
        + "; ".join(
            f"{shape}: {result.get_group_counts('first_error.service')}, {result.status}"
            for shape, result in results.items()
        )
    )


run_main(check_behaviour)
