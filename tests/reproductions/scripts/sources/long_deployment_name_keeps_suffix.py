"""1711. Kubernetes cuts the prefix of a generated name at 58 characters, so the pods of a Deployment with a name of 47
or more have no dash before their last 5 characters. Each then has a service of its own. The control has a shorter name.
"""

# needs: root

from source_host import Container, create_single_node, run_main


def check_behaviour(is_control):
    deployment = "kube-state-metrics" if is_control else "monitoring-kube-prometheus-stack-kube-state-metrics"
    for suffix in ("lmggd", "x7k2p", "554sm"):
        Container("monitoring", f"{deployment}-7b598fc7d9-"[:58] + suffix).write_lines("ERROR scrape failed")
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'])
    fleet.start_agent()
    result = fleet.search_lines(f"service:{deployment}")
    services = sorted({line["service"] for line in fleet.search_lines("failed").lines})
    return result.count == 3, f"3 lines of service:{deployment}", f"{result.describe()}; services {services}"


run_main(check_behaviour)
