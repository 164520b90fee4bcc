"""1040. A search misses a dated text line that `copytruncate` has cut at a writer's 4,096-byte buffer, and has no
gap.

In `billing.log` the rest of the line starts with a timestamp of the message. In `export.log` it is flushed 5 minutes
later. In the control, a crash loses the rest, and the new file starts with a banner or a whole record. The cut line
must then not match.
"""

from recorded_cluster import (
    DAY,
    MINUTE,
    SECOND,
    Cluster,
    format_time,
    get_past_second,
    is_acceptable,
    run_main,
    set_modification_time,
)

LINE_COUNT, BUFFER_BYTES, CUT_NUMBER = 1000, 4096, 600


def write_stream(cluster, name, has_timestamp, pause, is_control):
    start, halves = get_past_second(50 * MINUTE), ["", ""]
    for number in range(LINE_COUNT):
        event_time = start + number * SECOND + pause * (number > CUT_NUMBER)
        head = f"{format_time(event_time)} WARN invoice {number} of customer acme was due "
        rest = f"{format_time(event_time - 10 * DAY) if has_timestamp else 'last week'} and is overdue\n"
        if number != CUT_NUMBER:
            halves[number > CUT_NUMBER] += (
                f"{format_time(event_time)} INFO reminder {number} was sent\n" if number % 2 else head + rest
            )
            continue
        padding_line = f"{format_time(event_time)} INFO batch token=\n"
        padding = "x" * (-len(halves[0] + padding_line + head) % BUFFER_BYTES)
        halves[0] += padding_line.replace("\n", padding + "\n") + head
        halves[1] = rest if not is_control else f"Starting {name} 2.4.1\n" if pause else ""
    for file_name, text, write_time in [
        (f"{name}.log.1", halves[0], start + CUT_NUMBER * SECOND),
        (f"{name}.log", halves[1], event_time),
    ]:
        with open(cluster.get_log_path("billing-1", file_name), "w") as file:
            file.write(text)
        set_modification_time(cluster.get_log_path("billing-1", file_name), write_time)


def check_behaviour(is_control):
    with Cluster(["billing-1"]) as cluster:
        write_stream(cluster, "billing", True, 0, is_control)
        write_stream(cluster, "export", False, 5 * MINUTE, is_control)
        cluster.start_agents()
        results = {
            name: cluster.run_query("search", f"service:{name} acme overdue", "--limit", "5")
            for name in ("billing", "export")
        }
    expected_count = LINE_COUNT // 2 - is_control
    return all(
        is_acceptable(result, result.count["total"] == expected_count, is_control) for result in results.values()
    ), (
        f"{expected_count} lines of each log match; "
        + "; ".join(f"{name}: {result.describe_count()}" for name, result in results.items())
    )


run_main(check_behaviour)
