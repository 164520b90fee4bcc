"""1733. In the default logs of Rails and ASP.NET Core, all exceptions have one template, so `--new-since` misses a new
one.

The control writes each exception unindented and untagged after a message, as Java's loggers do.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script


def format_rails_error(time, is_new):
    tag = f"[{create_uuid()}]"
    exception = (
        "NoMethodError (undefined method `fetch' for nil:NilClass):"
        if is_new
        else 'ActionController::RoutingError (No route matches [GET] "/favicon.ico"):'
    )
    return [
        f"F, [{time:%Y-%m-%dT%H:%M:%S.%f} #2197] FATAL -- : {tag}   ",
        f"{tag} {exception}",
        f"{tag}   ",
        f"{tag} app/controllers/users_controller.rb:12:in `show'",
    ]


def format_dotnet_error(time, is_new):
    exception = (
        "System.NullReferenceException: Object reference not set"
        if is_new
        else "System.TimeoutException: provider timeout"
    )
    return [
        f"{format_milliseconds(time, ' ', '')} fail: Microsoft.AspNetCore.Server.Kestrel[13]",
        "      An unhandled exception was thrown by the application.",
        f"      {exception}",
        "         at Shop.Orders.Charge() in /src/Orders.cs:line 3",
    ]


def format_java_error(time, is_new):
    exception = (
        "java.lang.NullPointerException: plan is null" if is_new else "java.net.SocketTimeoutException: Read timed out"
    )
    return [
        f"{format_milliseconds(time, ' ', '')} ERROR request failed",
        exception,
        "\tat shop.Orders.charge(Orders.java:3)",
    ]


def check_behavior(is_control):
    start = get_start_time(1200)
    formatters = {
        "rails": format_java_error if is_control else format_rails_error,
        "dotnet": format_java_error if is_control else format_dotnet_error,
    }
    logs = {
        f"{name}/app.log": [
            line
            for number in range(100)
            for line in format_error(add_seconds(start, number * 10), number >= 60 and number % 2 == 0)
        ]
        for name, format_error in formatters.items()
    }
    observations, is_right = [], True
    with Cluster(logs) as cluster:
        for name in formatters:
            new = cluster.run_query(
                "patterns", f"node:{name}", "--new-since", format_milliseconds(add_seconds(start, 595))
            )
            templates = [record["template"] for record in cluster.run_query("patterns", f"node:{name}").records]
            is_right &= [record["count"] for record in new.records] == [20]
            observations.append(
                f"{name}: {len(new.records)} new templates ({new.summary['status']}), all templates {templates}"
            )
    return is_right, "; ".join(observations) + "; expected one new template of 20 events each"


if __name__ == "__main__":
    run_script(check_behavior)
