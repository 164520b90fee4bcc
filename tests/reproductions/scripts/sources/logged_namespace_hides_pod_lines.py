"""1703. An operator in the namespace `cert-manager` logs the `namespace` and the `pod` of the object that it
reconciles, as controller-runtime does. Those lines leave `namespace:cert-manager` and `pod:…`. The control names the
fields differently.
"""

# needs: root

import json

from source_host import Container, create_single_node, run_main


def check_behaviour(is_control):
    container = Container("cert-manager", "controller-0")
    prefix = "object_" if is_control else ""
    container.write_lines(json.dumps({"level": "info", "msg": "starting"}))
    for number in range(10):
        container.write_lines(
            json.dumps(
                {
                    "level": "error",
                    "msg": "Reconciler error",
                    f"{prefix}namespace": "shop",
                    f"{prefix}pod": f"cart-{number}",
                }
            )
        )
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'])
    fleet.start_agent()
    results = {
        text: fleet.search_lines(f"{text} level:error") for text in ("namespace:cert-manager", "pod:controller-0")
    }
    is_correct = all(result.count == 10 for result in results.values())
    return (
        is_correct,
        "10 errors for each filter",
        "; ".join(f"{text}: {result.describe()}" for text, result in results.items()),
    )


run_main(check_behaviour)
