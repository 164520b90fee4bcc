"""1763. With the journald log driver of Docker or Podman, each line of a container's stack trace is an event.

In the control the same lines are in a file of Docker's json-file driver.
"""

# needs: root, journald

import time

from input_cluster import Cluster, format_record, format_time, run_check

CONTAINER_FIELDS = {
    "CONTAINER_NAME": "ledger",
    "CONTAINER_ID": "4cb61807a0b3",
    "CONTAINER_ID_FULL": "4cb61807a0b3" + "5d" * 26,
    "CONTAINER_TAG": "4cb61807a0b3",
    "SYSLOG_IDENTIFIER": "4cb61807a0b3",
    "PRIORITY": 6,
}


def check_behaviour(is_control):
    timestamp = format_time(time.time())
    lines = [
        f"{timestamp[:23]}Z ERROR [main] com.example.Import - import aborted",
        "java.lang.IllegalStateException: period is closed",
        "\tat com.example.Import.post(Import.java:41)",
        "\tat com.example.Import.main(Import.java:12)",
    ]
    with Cluster() as cluster:
        if is_control:
            cluster.write_log(
                "ledger.log", "".join(format_record(log=f"{line}\n", stream="stdout", time=timestamp) for line in lines)
            )
        else:
            cluster.write_journal(
                [("system.slice/docker.service", {"MESSAGE": line, **CONTAINER_FIELDS}) for line in lines]
            )
        cluster.start_agents()
        counts = [
            cluster.run_query("search", text)[1]["count"]["total"]
            for text in ("level:error IllegalStateException", 'message:"com.example"')
        ]
    return (
        counts == [1, 1],
        "1 error with the exception, in 1 event",
        f"{counts[0]} errors with the exception, in {counts[1]} events",
    )


run_check(check_behaviour)
