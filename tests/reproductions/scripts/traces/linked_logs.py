"""Writes large logs in which proxies log request IDs, and gateways pair them with trace IDs."""

from trace_cluster import MILLISECOND, SECOND, format_time, format_trace_id


def write_requests(cluster, node_name, message, seconds, numbers_by_second, trace_offset=None):
    """Writes a line for each request number in `numbers_by_second(second)`, for each epoch second of `seconds`.

    Unless `trace_offset` is None, the line also has the trace ID of its number plus `trace_offset`.
    """
    with open(cluster.get_log_path(node_name), "a") as file:
        for second in seconds:
            prefix = f'{{"time":"{format_time(second * SECOND + MILLISECOND, 3)}","msg":"{message}"'
            for number in numbers_by_second(second):
                trace = "" if trace_offset is None else f',"trace_id":"{format_trace_id(number + trace_offset)}"'
                file.write(f'{prefix},"request_id":"r{format_trace_id(number)[:16]}"{trace}}}\n')
