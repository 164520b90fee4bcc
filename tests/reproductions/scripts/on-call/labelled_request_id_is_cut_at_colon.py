"""1731. ASP.NET Core's `RequestId:CONNECTION:COUNTER` is read as the connection's ID, which all its requests share.

The control writes the same IDs as `RequestId=CONNECTION:COUNTER`.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

CONNECTION_ID = "0HNRF1KU1QP6A"
REQUEST_COUNT = 20


def create_lines(is_control, has_trace_id):
    """Request 5 retries twice and succeeds, and request 6 fails without a retry."""
    lines, start = [], get_start_time()
    for number in range(1, REQUEST_COUNT + 1):
        activity = (
            f"=> SpanId:{create_hex_id(16)}, TraceId:{create_hex_id(32)}, ParentId:{'0' * 16} " if has_trace_id else ""
        )
        request_id = f"{CONNECTION_ID}:{number:08X}"
        messages = [("info", f"Handling order {number}")] + [("warn", "retrying charge")] * (2 if number == 5 else 0)
        messages.append(("fail", "checkout failed") if number == 6 else ("info", "checkout completed"))
        for index, (level, message) in enumerate(messages):
            time = format_milliseconds(add_seconds(start, number + index / 10), " ", "")
            scope = f"{activity}=> ConnectionId:{CONNECTION_ID} => RequestPath:/order/{number}"
            if is_control:
                lines += [f"{time} {level}: Program[0] RequestId={request_id}", f"      {scope}", f"      {message}"]
            else:
                lines += [f"{time} {level}: Program[0]", f"      {scope} RequestId:{request_id}", f"      {message}"]
    return lines


def check_behavior(is_control):
    with Cluster({"web/orders.log": create_lines(is_control, has_trace_id=True)}) as cluster:
        lookup = cluster.run_query("trace", f"{CONNECTION_ID}:00000006")
        distinct = cluster.run_query("stats", "--distinct", "request_id")
    with Cluster({"web/orders.log": create_lines(is_control, has_trace_id=False)}) as cluster:
        pattern = cluster.run_query("traces", "({retrying} times 2 within 2s) then {level:error}")
    distinct_count = distinct.records[0]["distinct"]
    is_right = lookup.count == 1 and distinct_count == REQUEST_COUNT and pattern.count == 0
    return is_right, (
        f"`trace ID` finds {lookup}, expected 1; {distinct_count} distinct request IDs, expected {REQUEST_COUNT}; "
        f"without trace IDs, the retry pattern finds {pattern}, expected 0"
    )


if __name__ == "__main__":
    run_script(check_behavior)
