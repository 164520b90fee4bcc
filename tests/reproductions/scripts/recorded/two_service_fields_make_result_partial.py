"""1439. A healthy log whose records have Datadog's `dd.service` beside a gRPC interceptor's `service` makes results
`partial`.

The control names the logger's field.
"""

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, get_past_second, run_main

LINE_COUNT = 20


def check_behaviour(is_control):
    setting = ', fields.service = "dd.service"' * is_control
    start = get_past_second(10 * MINUTE)
    with Cluster(["payment-1"], {"payment-1": f'[{{ paths = ["LOGS/*.log"]{setting} }}]'}) as cluster:
        fields = {"dd.service": "payment"}
        cluster.append_lines(
            "payment-1",
            [
                format_event(start + index * SECOND, "shop.Charges", "finished call", **fields)
                for index in range(LINE_COUNT)
            ],
        )
        cluster.start_agents()
        result = cluster.run_query("search", "service:payment", "--since", "1h")
    return (
        result.count["total"] == LINE_COUNT and result.is_exact,
        f"payment logged {LINE_COUNT} records; the search gives {result.describe_count()}",
    )


run_main(check_behaviour)
