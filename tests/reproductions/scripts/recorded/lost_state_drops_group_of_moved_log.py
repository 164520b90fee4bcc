"""1410. After the state directory is lost, a user without the group reads a grouped log that was moved to another
source.

A rotation moves `payments/cards.log` to `archive/cards.log.1`. The control moves only the ungrouped `web/access.log`
there, and the user must still read that, without a gap.
"""

import os
import shutil
import signal

from recorded_cluster import (
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    get_current_time,
    get_past_second,
    run_main,
    wait_until,
)

LINE_COUNT = 500
SOURCES = (
    '[{ paths = ["LOGS/payments/cards.log"], group = "payments" }, { paths = ["LOGS/web/access.log", '
    '"LOGS/archive/*"] }]'
)


def check_behaviour(is_control):
    with Cluster(["payment-1", "shop-1"], {"payment-1": SOURCES}) as cluster:
        start, messages = (
            get_past_second(30 * MINUTE),
            {"payments/cards.log": "card authorized", "web/access.log": "page served"},
        )
        for file_name, message in messages.items():
            cluster.append_lines(
                "payment-1",
                [format_event(start + number * SECOND, None, message, order=number) for number in range(LINE_COUNT)],
                file_name,
            )
        cluster.append_lines("shop-1", [format_event(start, "shop", "listening")])
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        cluster.start_agents()
        for file_name in list(messages)[is_control:]:
            os.rename(
                cluster.get_log_path("payment-1", file_name),
                cluster.get_log_path("payment-1", f"archive/{os.path.basename(file_name)}.1"),
            )
            cluster.append_lines("payment-1", [format_event(get_current_time(), None, "log reopened")], file_name)
        if cluster.run_query("search", "authorized", user="limited").count["total"]:
            raise RuntimeError("the limited user reads the grouped log before the state directory is lost")
        cluster.stop_agent("payment-1", signal.SIGTERM)
        shutil.rmtree(f"{cluster.root}/state/payment-1")
        cluster.start_agents(["payment-1"])
        wait_until(lambda: cluster.run_query("stats", "authorized").count["total"] == LINE_COUNT, "payment-1 answers")
        grouped, ungrouped = (cluster.run_query("search", word, user="limited") for word in ("authorized", "served"))
    is_correct = (
        grouped.count["total"] == 0
        and not grouped.records
        and (not is_control or ungrouped.is_exact and ungrouped.count["total"] == LINE_COUNT)
    )
    return (
        is_correct,
        (
            f"the user of `default` finds {grouped.count['total']} of {LINE_COUNT} lines of `payments`, and of "
            f"their own {LINE_COUNT}: {ungrouped.describe_count()}"
        ),
    )


run_main(check_behaviour)
