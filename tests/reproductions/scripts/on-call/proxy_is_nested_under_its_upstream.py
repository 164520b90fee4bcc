"""1943. Envoy's span is the callee of its upstream if that logs in Envoy's first millisecond, and ends later.

Half of the requests end 1 ms later, since Envoy truncates its start and its duration. The others outlast Envoy's
timeout. In the control, the upstream's lines lie inside Envoy's span.
"""

from log_cluster import (
    Cluster,
    add_seconds,
    create_hex_id,
    create_uuid,
    format_milliseconds,
    get_start_time,
    run_script,
)

REQUEST_COUNT = 10


def check_behavior(is_control):
    gateway_lines, checkout_lines, start = [], [], get_start_time()
    for number in range(REQUEST_COUNT):
        time, request_id, ids = (
            add_seconds(start, 10 * number),
            create_uuid(),
            f"[{create_hex_id(32)}-{create_hex_id(16)}]",
        )
        outcome, duration_ms, end_ms = ("504 UT", 4000, 5021) if number % 2 else ("200 -", 18, 19)
        gateway_lines.append(
            f'[{format_milliseconds(time)}] "POST /checkout HTTP/1.1" {outcome} 3 24 {duration_ms} - '
            f'"-" "curl/7.88.1" "{request_id}" "shop.test" "192.0.2.7:8081"'
        )
        offsets_ms = (2, duration_ms - 2) if is_control else (0, end_ms)
        for offset_ms, message in zip(
            offsets_ms, [f"checkout started request_id={request_id}", "checkout completed"], strict=False
        ):
            checkout_lines.append(
                f"{format_milliseconds(add_seconds(time, offset_ms / 1000))}  INFO 4711 --- [checkout] "
                f"[nio-8081-exec-1] {ids} c.b.s.CheckoutController : {message}"
            )
    with Cluster({"edge/gateway.log": gateway_lines, "shop/checkout.log": checkout_lines}) as cluster:
        graph = cluster.run_query("graph")
    edges = {
        (record["caller"], record["callee"]): record["count"] for record in graph.records if record["type"] == "edge"
    }
    expected = {("gateway", "checkout"): REQUEST_COUNT}
    return (
        edges == expected or not graph.is_complete,
        f"the edges are {edges} ({graph.summary['status']}), expected {expected}",
    )


if __name__ == "__main__":
    # Envoy logs no span ID, and a graph with inferred calls is never exact.
    run_script(check_behavior, allowed_control_marks=["inexact"])
