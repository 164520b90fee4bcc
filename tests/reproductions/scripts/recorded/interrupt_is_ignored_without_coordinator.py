"""1831. While no coordinator answers, Ctrl-C has no effect. The client goes on for 10 s, and exits with 1.

Both agents are paused, as if the client's network dropped all packets. The control pauses only the node that does not
coordinate.
"""

# seconds: 10
# varies: latency

import signal
import time

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, get_past_second, run_main

MAX_DELAY_SECONDS = 4


def check_behaviour(is_control):
    with Cluster(["shop-1", "shop-2"]) as cluster:
        start = get_past_second(30 * MINUTE)
        for name in cluster.node_names:
            cluster.append_lines(
                name, [format_event(start + number * SECOND, "shop", "request completed") for number in range(500)]
            )
        cluster.start_agents()
        for name in cluster.node_names[is_control:]:
            cluster.agents[name].send_signal(signal.SIGSTOP)
        client = cluster.start_command(
            "search",
            "completed",
            *["--coordinator", "shop-1"] * is_control,
            stall_timeout="20s" if is_control else "700ms",
        )
        time.sleep(1)
        client.send_signal(signal.SIGINT)
        signal_seconds = time.monotonic()
        has_summary = b'"type":"summary"' in client.communicate(timeout=90)[0]
        delay_seconds = time.monotonic() - signal_seconds
    is_correct = (
        delay_seconds <= MAX_DELAY_SECONDS
        and client.returncode != 0
        and (not is_control or has_summary and client.returncode == 3)
    )
    return (
        is_correct,
        (
            f"the client exited {delay_seconds:.1f} s after SIGINT, with {client.returncode} and "
            f"{'a' if has_summary else 'no'} summary"
        ),
    )


run_main(check_behaviour)
