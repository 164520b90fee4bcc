"""1629. The `filter` of a `compare` row also selects the baseline's value if the two differ only in letter case.

The failed orders have `currency` `gbp`, and the others `GBP`. With --control, the others have `EUR`.
"""

from trace_cluster import MILLISECOND, Cluster, format_event, get_past_second, run_main

EVENT_COUNT, FAILED_COUNT = 400, 50


def check_behaviour(is_control):
    with Cluster(["shop-1"]) as cluster:
        start, usual_currency = get_past_second(), "EUR" if is_control else "GBP"
        cluster.append_lines(
            "shop-1",
            [
                format_event(
                    start + index * MILLISECOND,
                    "shop",
                    "order",
                    status=500 if is_failed else 200,
                    currency="gbp" if is_failed else usual_currency,
                )
                for index in range(EVENT_COUNT)
                for is_failed in [index % (EVENT_COUNT // FAILED_COUNT) == 0]
            ],
        )
        cluster.start_agents()
        row = next((row for row in cluster.run_query("compare", "status:500")[0] if row["field"] == "currency"), None)
        if row is None:
            return not is_control, "compare has no row for currency"
        selected_count = cluster.run_query("stats", row["filter"])[1]["count"]["total"]
    return selected_count == FAILED_COUNT, (
        f"the row has share={row['share']} and baseline_share={row['baseline_share']}, which is {FAILED_COUNT} events, "
        f"and its filter {row['filter']} selects {selected_count}"
    )


run_main(check_behaviour)
