"""2862. A printed line that names an exception absorbs the lines after it, up to the frames of another error.

The lines are those of Node's `console.log` and `console.error`. With `--ruby`, the other error is a crash of Ruby.
In the control, the first line names no exception.
"""

import sys

from log_cluster import Cluster, run_script

REQUEST_COUNT = 10
NODE_ERROR = [
    'upload failed TypeError [ERR_INVALID_ARG_TYPE]: The "path" argument must be of type string. Received undefined',
    "    at Object.openSync (node:fs:571:10)",
    "    at upload (/app/upload.js:12:7)",
]
RUBY_CRASH = ["app.rb:7:in 'save': no connection (RuntimeError)", "\tfrom app.rb:9:in '<main>'"]


def check_behavior(is_control):
    lines = [
        f"cache ignored: {'' if is_control else 'SyntaxError: '}Unexpected end of JSON input",
        *[f"GET /cart/{number} 200 3.1 ms - 12" for number in range(REQUEST_COUNT)],
        *(RUBY_CRASH if "--ruby" in sys.argv else NODE_ERROR),
    ]
    with Cluster({"shop/app.log": lines}) as cluster:
        requests = cluster.run_query("search", '"GET /cart"')
        failed_requests = cluster.run_query("search", '"GET /cart" level>=error')
    is_right = (requests.count, failed_requests.count) == (REQUEST_COUNT, 0) or not requests.is_complete
    return (
        is_right,
        f"requests: {requests}, expected {REQUEST_COUNT}; with `level>=error`: {failed_requests}, expected 0",
    )


if __name__ == "__main__":
    run_script(check_behavior)
