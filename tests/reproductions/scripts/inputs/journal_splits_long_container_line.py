"""1768. The journald log driver of Docker or Podman cuts a long line into entries with `CONTAINER_PARTIAL_MESSAGE`.
They are not joined.

In the control the record is short enough for one entry.
"""

# needs: root, journald

from input_cluster import Cluster, format_record, run_check

PIECE_BYTES = 16_384
CONTAINER_FIELDS = {
    "CONTAINER_NAME": "sync",
    "CONTAINER_ID": "91d07c2e6f4a",
    "CONTAINER_ID_FULL": "91d07c2e6f4a" + "7b" * 26,
    "CONTAINER_TAG": "91d07c2e6f4a",
    "SYSLOG_IDENTIFIER": "91d07c2e6f4a",
    "PRIORITY": 6,
}


def split_line(line):
    """Returns the fields of the entries that Docker writes for `line`, which has at most two pieces."""
    if len(line) <= PIECE_BYTES:
        return [{"MESSAGE": line}]
    shared_fields = {"CONTAINER_PARTIAL_ID": "3e" * 32}
    return [
        {
            "MESSAGE": line[:PIECE_BYTES],
            "CONTAINER_PARTIAL_MESSAGE": "true",
            "CONTAINER_PARTIAL_ORDINAL": 1,
            "CONTAINER_PARTIAL_LAST": "false",
            **shared_fields,
        },
        {
            "MESSAGE": line[PIECE_BYTES:],
            "CONTAINER_PARTIAL_ORDINAL": 2,
            "CONTAINER_PARTIAL_LAST": "true",
            **shared_fields,
        },
    ]


def check_behaviour(is_control):
    line = format_record(
        body="word " * (10 if is_control else 4000), level="error", msg="sync failed", order="A17"
    ).rstrip()
    with Cluster() as cluster:
        cluster.write_journal(
            [("system.slice/docker.service", {**fields, **CONTAINER_FIELDS}) for fields in split_line(line)]
        )
        cluster.start_agents()
        _, summary = cluster.run_query("search", "CONTAINER_NAME:sync level:error")
    count, status = summary["count"]["total"], summary["status"]
    return count == 1, "1 error", f"{count} errors, {status}"


run_check(check_behaviour)
