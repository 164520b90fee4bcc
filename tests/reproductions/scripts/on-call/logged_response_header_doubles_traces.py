"""1746. An error that dumps the callee's response, as axios's does, is undecided, so each failure counts as two
`possible` traces.

The control's response has no `x-request-id`.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(10 * FAILURE_COUNT):
        time, request_id = format_milliseconds(add_seconds(start, number)), create_uuid()
        lines.append(f"{time} INFO order started request_id={request_id}")
        if number % 10 != 9:
            lines.append(f"{time} INFO order completed request_id={request_id}")
            continue
        lines += [
            f"{time} ERROR order failed request_id={request_id} AxiosError: Request failed with status code 404",
            "    at settle (/srv/node_modules/axios/dist/node/axios.cjs:2090:12) {",
            "  code: 'ERR_BAD_REQUEST',",
            "  response: {",
            "    status: 404,",
            "    headers: Object [AxiosHeaders] {",
            f"      '{'etag' if is_control else 'x-request-id'}': '{create_uuid()}',",
            "      'content-length': '0'",
            "    }",
            "  }",
            "}",
        ]
    with Cluster({"app/orders.log": lines}) as cluster:
        result = cluster.run_query("traces", "{level:error}", "--limit", "0")
    return result.count == result.certain_count == FAILURE_COUNT, (
        f"failed requests: {result}, exact={result.summary['count']['exact']}; expected {FAILURE_COUNT} certain"
    )


if __name__ == "__main__":
    run_script(check_behavior)
