"""1545. A filter on a parsed label passes if any value of any spelling of the field does. In Loki a label has one
value.

The control has one key in each line.
"""

import time

from connector_cluster import Cluster, format_time, list_entries, run_check


def check_behaviour(is_control):
    # The file, the parser, the filter, and a line whose label is not the filter's value.
    cases = [
        (
            "repeated",
            "logfmt",
            'component="db"',
            "time=@T level=info msg=slow component=http" + ("" if is_control else " component=db"),
        ),
        (
            "spelling",
            "json",
            'status="failed"',
            '{"time":"@T","level":"info","status":200' + ("}" if is_control else ',"Status":"failed"}'),
        ),
        (
            "nested",
            "json",
            'user_id="4"',
            '{"time":"@T","level":"info","user":{"id":"3"}' + ("}" if is_control else ',"userId":"4"}'),
        ),
        (
            "envelope",
            "json",
            'stream="stdout"',
            '@T stdout F {"level":"info","msg":"published"' + ("}" if is_control else ',"stream":"orders"}'),
        ),
    ]
    with Cluster(["a"]) as cluster:
        now = time.time()
        for name, _, _, line in cases:
            cluster.append_log("a", line.replace("@T", format_time(now - 50)) + "\n", f"{name}.log")
        cluster.start_agents()
        cluster.start_server()
        errors = []
        for name, parser, test, _ in cases:
            for text, expected_count in [(test, 0), (test.replace("=", "!="), 1)]:
                status, body = cluster.query_loki(f'{{service_name="{name}"}} | {parser} | {text}', now - 100, now)
                if status != 200 or len(list_entries(body)) != expected_count:
                    errors.append(
                        f"{text} finds {1 - expected_count}" if status == 200 else f"{text} gives HTTP {status}"
                    )
        return not errors, f"{len(errors)} of 8 filters are wrong: {errors}"


run_check(check_behaviour)
