"""1743. In rsyslog's default file format, each line has its own microsecond, and a Python traceback is then split into
events.

The control has whole seconds, as `RSYSLOG_TraditionalFileFormat` does.
"""

from log_cluster import Cluster, add_seconds, create_uuid, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(ERROR_COUNT):
        output = [
            f"ERROR order failed request_id={create_uuid()}",
            "Traceback (most recent call last):",
            '  File "/srv/shop/orders.py", line 6, in charge',
            "    return prices[sku]",
            "KeyError: 'sku'",
        ]
        for index, text in enumerate(output):
            time = add_seconds(start, number + 0.7165 + index * 0.000004)
            header = f"{time:%b %e %H:%M:%S}" if is_control else f"{time:%Y-%m-%dT%H:%M:%S.%f}+00:00"
            lines.append(f"{header} web-1 orders[27991]: {text}")
    with Cluster({"web/syslog": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{KeyError}")
    is_right = all(result.count == ERROR_COUNT for result in (errors, traces))
    return is_right, f"`level:error` finds {errors}, and `traces {{KeyError}}` {traces}; expected {ERROR_COUNT} each"


if __name__ == "__main__":
    run_script(check_behavior)
