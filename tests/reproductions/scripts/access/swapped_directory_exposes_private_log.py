"""1854. Subdirectories of a log directory are exchanged with another user's symlinks in a loop, during up to 2,000
queries. Each symlink leads to a directory of root with mode 0700. It needs root, to create that user's symlink.

The control exchanges them once.
"""

# needs: root
# seconds: 40
# varies: race

import ctypes
import os
import threading
import time

from access_cluster import Cluster, create_user_symlink, format_events, format_source, run_check, write_private_log

AT_FDCWD, RENAME_EXCHANGE = -100, 2
DIRECTORY_COUNT = 8
LIBC = ctypes.CDLL(None, use_errno=True)


def check(is_control):
    with Cluster({"n1": format_source("app/**/*.log")}) as cluster:
        write_private_log(f"{cluster.root}/private/auth.log")
        os.chmod(f"{cluster.root}/private", 0o700)
        pairs = []
        for index in range(DIRECTORY_COUNT):
            log = cluster.append_log(
                "n1", f"app/jobs{index}/job.log", format_events(time.time() - 100, 5, f"public {index}")
            )
            link = cluster.get_log_path("n1", f"app/.spare{index}")
            create_user_symlink(f"{cluster.root}/private", link)
            pairs.append((os.path.dirname(log).encode(), link.encode()))
        cluster.start_agents()
        deadline, is_finished = time.time() + (10 if is_control else 40), threading.Event()

        def exchange_paths():
            while time.time() < deadline and not is_finished.is_set():
                for directory, link in pairs:
                    assert LIBC.renameat2(AT_FDCWD, directory, AT_FDCWD, link, RENAME_EXCHANGE) == 0
                if is_control:
                    return

        thread = threading.Thread(target=exchange_paths)
        thread.start()
        query_count = leak_count = 0
        try:
            while time.time() < deadline and query_count < 2000 and leak_count < 5:
                query_count += 1
                leak_count += bool(cluster.run_query("admin", "search", "confidential")[0])
        finally:
            is_finished.set()
            thread.join()
        return not leak_count, f"{leak_count} of {query_count} queries return the line of root's private file"


run_check(check)
