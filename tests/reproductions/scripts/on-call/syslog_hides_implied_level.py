"""2671. Behind a syslog header, a panic that Go's net/http recovers and an error of logr's stdr have no level.

In the control, the same lines are in a plain file.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10
PANIC_STACK = [
    "goroutine 6 [running]:",
    "net/http.(*conn).serve.func1()",
    "\t/usr/lib/go/src/net/http/server.go:1850 +0xbf",
]


def check_behavior(is_control):
    panics, errors, start = [], [], get_start_time()
    for number in range(ERROR_COUNT):
        time = add_seconds(start, 10 * number + 0.011)
        prefix = "" if is_control else f"{format_milliseconds(time, zone='123+00:00')} web shop[77]: "
        for line in [f"{time:%Y/%m/%d %H:%M:%S} http: panic serving 192.0.2.7:5000: no price", *PANIC_STACK]:
            panics.append(line if is_control else prefix + line.replace("\t", "#011"))
        errors.append(f'{prefix}{time:%Y/%m/%d %H:%M:%S} "msg"="charge failed" "error"="no price"')
    with Cluster({"web/server.log": panics, "web/worker.log": errors}) as cluster:
        results = [cluster.run_query("search", "level:error", word) for word in ["panic", "charge"]]
    return (
        all(result.count == ERROR_COUNT for result in results),
        f"`level:error` finds {results[0]} panics and {results[1]} errors of stdr, expected {ERROR_COUNT} each",
    )


if __name__ == "__main__":
    run_script(check_behavior)
