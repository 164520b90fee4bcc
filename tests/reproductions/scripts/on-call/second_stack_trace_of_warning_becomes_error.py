"""2325. A record with two stack traces loses the second, which becomes an error without a trace ID. Jenkins prints
suppressed exceptions first (`Also:`), and Python's `logger.warning(f"…{traceback.format_exc()}", exc_info=True)` or an
exception whose message has a remote traceback prints two.

In the control, each record has one stack trace.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

RECORD_COUNT = 10
JAVA_LINES = (
    [
        "Also:   hudson.remoting.Channel$CallSiteStackTrace: Remote call to agent-1",
        "\t\tat hudson.remoting.Channel.attachCallSiteStackTrace(Channel.java:1787)",
    ],
    ["java.nio.file.AccessDeniedException: /var/workspace", "\tat hudson.FilePath.deleteRecursive(FilePath.java:1349)"],
)
PYTHON_LINES = (
    [
        "Traceback (most recent call last):",
        '  File "/srv/shop/client.py", line 6, in call',
        "    raise result",
        "shop.RemoteError: the call has failed",
    ],
    ["Traceback (most recent call last):", '  File "/srv/files.py", line 9, in delete', "AccessDeniedException: /var"],
)


def check_behavior(is_control):
    logs, start = {}, get_start_time()
    for language, (first_lines, second_lines) in {"java": JAVA_LINES, "python": PYTHON_LINES}.items():
        lines = logs[f"build/{language}.log"] = []
        for number in range(RECORD_COUNT):
            time = format_milliseconds(add_seconds(start, 10 * number + 0.011))
            lines += [f"{time} WARNING Failed to clean up request_id={create_uuid()}"]
            lines += second_lines if is_control else first_lines + second_lines
    with Cluster(logs) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{AccessDeniedException}")
    expected_count = len(logs) * RECORD_COUNT
    return (
        errors.count == 0 and traces.count == expected_count,
        f"`level:error` finds {errors}, expected 0; the exception is in {traces} traces, expected {expected_count}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
