"""2328. In a syslog with whole seconds, an error absorbs the later lines of its process if a stack trace follows within
that second or the next. So successful requests are errors, and are not counted.

The control has microseconds.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

CYCLE_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(CYCLE_COUNT):
        output = [
            (0.0, "ERROR payment declined"),
            (0.4, f"order {number} shipped"),
            (0.8, f"parcel {number} shipped"),
            (1.5, "TypeError: cart is undefined"),
            (1.5, "    at handleCheckout (/app/shop.js:29:7)"),
        ]
        for delay, text in output:
            time = add_seconds(start, 10 * number + 0.011 + delay)
            header = f"{time:%Y-%m-%dT%H:%M:%S.%f}+00:00" if is_control else f"{time:%b %e %H:%M:%S}"
            lines.append(f"{header} web-1 node[27991]: {text}")
    with Cluster({"web/messages": lines}) as cluster:
        shipped = cluster.run_query("search", "shipped")
        errors = cluster.run_query("search", "level:error")
    return (
        shipped.count == errors.count == 2 * CYCLE_COUNT,
        f"`shipped` finds {shipped}, and `level:error` {errors}; expected {2 * CYCLE_COUNT} each",
    )


if __name__ == "__main__":
    run_script(check_behavior)
