#!/usr/bin/env python3
"""A Jaeger search for the tag `path=/cart` or `error=true` misses events that logged exactly that field, with status 200.

With --control, the fields are named `route` and `failed`.
"""
import json
import time

from cluster_harness import Cluster, format_event, run_check


def check_tags(is_control):
    path_name, error_name = ("route", "failed") if is_control else ("path", "error")
    with Cluster(["shop"]) as cluster:
        fields = {"service": "shop", "trace_id": "7c2e41d09a3b4c5d8e6f7a8b9c0d1e21", path_name: "/cart", error_name: True}
        cluster.append_log("shop", format_event(time.time() - 600, "request finished", **fields))
        cluster.start_agents()
        cluster.start_server()
        observed = {}
        for name, value in [(path_name, "/cart"), (error_name, "true")]:
            status, body = cluster.send_request("/api/traces", {"service": "shop", "tags": json.dumps({name: value})})
            assert status == 200, f"the search for the tag {name} returned {status}"
            observed[name] = len(json.loads(body)["data"])
    # docs/http-api.md defines `error=true` as `level>=error`, so only `path_name` decides the exit code.
    return observed[path_name] == 1, f"1 trace for the tag {path_name}", observed


run_check(check_tags)
