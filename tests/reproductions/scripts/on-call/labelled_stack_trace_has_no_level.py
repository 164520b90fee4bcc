"""2668. Node's `console.error("Failed to charge:", error)` has a stack trace and no level, so `level:error` misses it.

The control is `console.error(error)`.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    label = "" if is_control else "Failed to charge: "
    for number in range(ERROR_COUNT):
        prefix = f"{format_milliseconds(add_seconds(start, 10 * number), zone='123456Z')} stderr F "
        lines += [
            f"{prefix}{label}TypeError: Cannot read properties of null (reading 'sku')",
            f"{prefix}    at charge (/app/orders.js:6:17)",
            f"{prefix}    at process.processTicksAndRejections (node:internal/process/task_queues:95:5)",
        ]
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
    return errors.count == ERROR_COUNT, f"`level:error` finds {errors}, expected {ERROR_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
