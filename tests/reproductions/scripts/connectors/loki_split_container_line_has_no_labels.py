"""1558. A CRI line over 16 KiB gets `JSONParserErr` and no labels, also under `| __error__=""`, so `line_format`
returns an empty line.

The control's line is shorter than 16 KiB.
"""

import json
import time

from connector_cluster import Cluster, format_time, list_entries, run_check


def check_behaviour(is_control):
    record = json.dumps(
        {"level": "error", "msg": "query failed", "sql": "x" * (10_000 if is_control else 20_000), "status": 503}
    )
    pieces = [record[offset : offset + 16384] for offset in range(0, len(record), 16384)]
    with Cluster(["a"]) as cluster:
        now = time.time()
        for index, piece in enumerate(pieces):
            cluster.append_log(
                "a", f"{format_time(now - 50)} stdout {'F' if index + 1 == len(pieces) else 'P'} {piece}\n"
            )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki(
            '{node="a"} | json | __error__="" | status="503" | line_format "{{.msg}}"', now - 100, now
        )
        if status != 200:
            return False, f"HTTP {status}: {body}"
        entries = [(text, labels.get("status"), labels.get("__error__")) for _, text, labels in list_entries(body)]
        return entries == [("query failed", "503", None)], f"text, status and __error__ are {entries}"


run_check(check_behaviour)
