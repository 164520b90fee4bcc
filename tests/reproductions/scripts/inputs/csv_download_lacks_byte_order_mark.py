"""1784. The web UI's CSV download is UTF-8 without a byte order mark, so Excel on Windows opens it in the system's code
page.

It also passes if the UI's export module adds the mark. In the control the log has only ASCII.
"""

import codecs
import re

from input_cluster import Cluster, format_record, run_check


def check_behaviour(is_control):
    city = "Munich" if is_control else "München 北京"
    with Cluster() as cluster:
        cluster.write_log(
            "shop.log", format_record(time="2026-10-30T10:00:01Z", level="info", msg="order placed", city=city)
        )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.send_request("/api/v1/search", query="order", since="all", fields="city", output="csv")
        assert status == 200, f"the export gave HTTP {status}"
        is_marked_by_ui = re.search(rb"(?i)\\u\{?feff", cluster.send_request("/export.js")[1])
    encoding = "utf-8-sig" if body.startswith(codecs.BOM_UTF8) or is_marked_by_ui else "cp1252"
    cell = body.decode(encoding, errors="replace").splitlines()[1]
    return cell == city, city, f"{cell} (read as {encoding})"


run_check(check_behaviour)
