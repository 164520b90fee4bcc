"""2104. A last line that its writer's buffer has cut in the trace ID is a `certain` match of a trace that never ran.

Every request starts and is charged. The gateway writes blocks of 4,096 bytes, as stdio does to a file, and is idle. In
the control, it has flushed the rest of that line.
"""

import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, run_reproduction

BUFFER_SIZE = 4096


def reproduce(is_control):
    with Cluster(["gateway", "payment"]) as cluster:
        start = get_micros() - 600 * 10**6

        def format_lines(word):
            trace_ids = (f"{(index + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128:032x}" for index in range(100))
            return "".join(
                f"{format_time(start + index * 10**6)} INFO gateway checkout {word} trace_id={trace_id}\n"
                for index, trace_id in enumerate(trace_ids)
            )

        text = format_lines("started")
        end = text.index("\n", BUFFER_SIZE) + 1 if is_control else BUFFER_SIZE
        if "trace_id=" not in text[:end].splitlines()[-1]:
            raise RuntimeError(f"{BUFFER_SIZE} bytes do not end in a trace ID: {text[:end].splitlines()[-1]}")
        cluster.append_lines("gateway", [text[:end]])
        cluster.append_lines("payment", [format_lines("charged")])
        cluster.start_agents()
        time.sleep(1.5)
        exit_code, records = cluster.run_query("traces", "{started} and not {charged}")
        traces = [(record["trace_id"], record["match"]) for record in records[:-1]]
        return (
            records[-1]["count"]["certain"] == 0,
            "no certain match, since every request is charged",
            f"exit code {exit_code}, {traces} {describe_summary(records[-1])} notices={records[-1]['notices']}",
        )


run_reproduction(reproduce)
