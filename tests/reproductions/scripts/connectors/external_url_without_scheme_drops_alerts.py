"""2651. With `--external-url logs.example.com`, `serve` starts, and Alertmanager refuses all its alerts.

The control's URL has a scheme.
"""

# needs: alertmanager
# seconds: 15

import time

from connector_cluster import SERVER_PORT, Cluster, format_event, format_rule, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "failed", "error"))
        cluster.start_agents()
        path = cluster.write_rules(format_rule("errors", "search = 'failed'", "count > 0"))
        server = cluster.start_command(
            "serve",
            f"--listen={cluster.address}:{SERVER_PORT}",
            f"--rules={path}",
            f"--alertmanager={cluster.start_alertmanager()}",
            f"--external-url={'https://' * is_control}logs.example.com",
        )
        if not server.stdout.readline().startswith(b"ready"):
            return not is_control, f"serve refuses the URL: {server.stderr.read()!r}"
        names = wait_until(cluster.list_active_alert_names, 60 if is_control else 10)
        server.kill()
        return names == ["errors"], f"Alertmanager has {names}: {server.stderr.read()[:300]!r}"


run_check(check_behaviour)
