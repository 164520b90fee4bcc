"""1737. An nginx error that quotes PHP's stack trace lacks `client`, `request_path`, `upstream` and `host`.

The control quotes a PHP warning, which has one line.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    output = (
        "PHP Warning:  Undefined variable $card in /srv/index.php on line 2"
        if is_control
        else "PHP Fatal error:  Uncaught RuntimeException: card declined in /srv/index.php:2\nStack trace:\n"
        "#0 /srv/index.php(2): charge()\n#1 {main}\n  thrown in /srv/index.php on line 2"
    )
    start = get_start_time(60)
    lines = [
        f"{add_seconds(start, number):%Y/%m/%d %H:%M:%S} [error] 27339#27339: *{number + 1} FastCGI sent in stderr: "
        f'"PHP message: {output}" while reading response header from upstream, client: 192.0.2.7, server: '
        f"shop.example, "
        'request: "POST /checkout HTTP/1.1", upstream: "fastcgi://127.0.0.1:9000", host: "shop.example"'
        for number in range(ERROR_COUNT)
    ]
    with Cluster({"web/error.log": lines}) as cluster:
        result = cluster.run_query("search", "level:error request_path:/checkout client:192.0.2.7")
    return result.count == ERROR_COUNT, f"the errors of /checkout are {result}, expected {ERROR_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
