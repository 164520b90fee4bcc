"""1946. An archive of which Logback has written only the gzip header is `damaged`, although its source exists.

The control's archive has the first half of its bytes.
"""

# varies: race

import gzip

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

LINE_COUNT = 10_000
GZIP_HEADER_LENGTH = 10


def check_behavior(is_control):
    start = get_start_time()
    lines = [
        f"{format_milliseconds(add_seconds(start, number / 100))} INFO served token={create_hex_id(32)}"
        for number in range(LINE_COUNT)
    ]
    archive = gzip.compress("".join(line + "\n" for line in lines[:-1]).encode())
    stem = f"shop/app.log.{start:%Y-%m-%d}.0"
    with Cluster({f"{stem}1078702085829.tmp": lines[:-1], "shop/app.log": lines[-1:]}) as cluster:
        with open(f"{cluster.root}/logs/{stem}.gz", "wb") as file:
            file.write(archive[: len(archive) // 2 if is_control else GZIP_HEADER_LENGTH])
        result = cluster.run_query("search", "served")
    return (
        result.is_complete and result.count == LINE_COUNT,
        f"the count is {result}, expected {LINE_COUNT} and complete",
    )


if __name__ == "__main__":
    run_script(check_behavior)
