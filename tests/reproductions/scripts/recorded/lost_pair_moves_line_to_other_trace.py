"""1223. If the node with a pair of IDs is lost during an export, lines with only the request ID enter another trace.

checkout passes its trace ID as the request ID of a new trace in stock, so the lines of proxy belong only to the new
traces. In the control, stock logs the trace ID of checkout, so those lines belong to the exported traces, with and
without the loss of stock.
"""

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    Cluster,
    Result,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
)

REQUEST_COUNT = 12_000


def count_proxy_lines(result):
    return sum(event.get("node") == "proxy-1" for trace in result.select_records("trace") for event in trace["events"])


def check_behaviour(is_control):
    with Cluster(["checkout-1", "proxy-1", "stock-1"]) as cluster:
        start = get_past_second(30 * MINUTE)
        formats = {
            "checkout-1": "ERROR failed trace_id={0} payload=" + "x" * 2000,
            "proxy-1": "INFO proxied request_id={0}",
            "stock-1": "INFO received trace_id={0}" if is_control else "INFO received trace_id={1} request_id={0}",
        }
        for name, text in formats.items():
            cluster.append_lines(
                name,
                [
                    f"{format_time(start + number * 100 * MILLISECOND)} "
                    f"{text.format(format_trace_id(number), format_trace_id(REQUEST_COUNT + number))}"
                    for number in range(REQUEST_COUNT)
                ],
            )
        cluster.start_agents()
        arguments, expected_count = (
            ("traces", "{failed}", "--limit", "all", "--coordinator", "checkout-1"),
            REQUEST_COUNT * is_control,
        )
        healthy = cluster.run_query(*arguments)
        client = cluster.start_command(*arguments)
        first_line = client.stdout.readline()
        cluster.stop_agent("stock-1")
        faulty = Result(first_line + client.stdout.read(), client.wait())
    is_healthy_right = healthy.is_exact and count_proxy_lines(healthy) == expected_count
    return is_healthy_right and count_proxy_lines(faulty) == expected_count, (
        f"{expected_count} lines of proxy belong to the traces; the export has {count_proxy_lines(healthy)} "
        f"without a fault, "
        f"and {count_proxy_lines(faulty)} if stock is killed, with count {faulty.describe_count()}"
    )


run_main(check_behaviour)
