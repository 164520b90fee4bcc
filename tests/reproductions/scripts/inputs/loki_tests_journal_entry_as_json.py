"""1762. For a journal entry, the parsers and line filters of Loki's API test the rendered JSON of all its fields in
place of `MESSAGE`.

In the control the same lines are in a file.
"""

# needs: root, journald

from input_cluster import Cluster, run_check

LINES = [
    'level=info msg="order placed" status=200',
    'level=error msg="bank timeout" status=502',
    '{"level":"error","msg":"ledger is locked","status":503}',
]
EXPECTED_COUNTS = {
    '{service_name="payment"} | logfmt | status="502"': 1,
    '{service_name="payment"} | json | __error__="" | status="503"': 1,
    '{service_name="payment"} |= `"level":"error"`': 1,
    '{service_name="payment"} |~ "(?i)time"': 1,
}


def check_behaviour(is_control):
    with Cluster() as cluster:
        if is_control:
            cluster.write_log("payment.log", "".join(f"{line}\n" for line in LINES))
        else:
            cluster.write_journal(
                [
                    ("system.slice/payment.service", {"MESSAGE": line, "PRIORITY": 6, "SYSLOG_IDENTIFIER": "payment"})
                    for line in LINES
                ]
            )
        cluster.start_agents()
        cluster.start_server()
        assert cluster.count_loki_lines('{service_name="payment"}') == len(LINES), (
            "the selector does not find each of LINES"
        )
        counts = {query: cluster.count_loki_lines(query) for query in EXPECTED_COUNTS}
    return counts == EXPECTED_COUNTS, EXPECTED_COUNTS, counts


run_check(check_behaviour)
