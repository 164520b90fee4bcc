"""1439. winston's context after a message that ends in `query` may be a client's text, so its request ID is undecided.

The control's message ends in another word.
"""

from log_cluster import Cluster, add_seconds, create_uuid, get_start_time, run_script


def check_behavior(is_control):
    request_id, start = create_uuid(), get_start_time()
    messages = ["info: received"] * 5 + ["warn: Slow call" if is_control else "warn: Slow query"]
    lines = [
        f'{add_seconds(start, number):%Y-%m-%dT%H:%M:%S}.000Z {message} {{"requestId":"{request_id}"}}'
        for number, message in enumerate(messages)
    ]
    with Cluster({"shop/app.log": lines}) as cluster:
        result = cluster.run_query("traces", "{received} then {Slow}")
    return result.certain_count == 1 and result.is_complete, f"the pattern finds {result}, expected 1 certain match"


if __name__ == "__main__":
    run_script(check_behavior)
