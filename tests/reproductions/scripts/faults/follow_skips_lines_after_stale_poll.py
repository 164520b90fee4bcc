"""1454. A follower skips lines without a gap if an abandoned poll is the first one to reach a restarted agent.

A proxy delays the traffic to the follower's coordinator, so the follower continues on another. A node's agent is
killed, its log gains lines, and it starts again. The proxy then delivers the old poll before the follower's next one,
which the script ensures by suspending the follower for that moment. The control delivers the old poll after the
follower's next one.
"""

# seconds: 25
# stall timeout: default
# varies: race

import queue
import signal
import socket
import threading
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

NEW_LINE_COUNT = 50


class DelayProxy:
    """Forwards TCP connections. From `hold_traffic` to `release_traffic` it queues the bytes to the server, and then
    replays them at their original intervals.
    """

    def __init__(self, address, server_address):
        self.server_address, self.listener = server_address, socket.create_server(address)
        self.is_open, self.hold_time, self.delay = threading.Event(), float("inf"), 0
        self.is_open.set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def hold_traffic(self):
        self.hold_time = time.time()
        self.is_open.clear()

    def release_traffic(self):
        self.delay = time.time() - self.hold_time
        self.is_open.set()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.server_address)
            except OSError:
                client.close()
                continue
            for source, destination, is_delayed in ((client, server, True), (server, client, False)):
                chunks = queue.Queue()
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.read_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.write_chunks, args=(destination, chunks, is_delayed), daemon=True).start()

    def read_chunks(self, source, chunks):
        try:
            while chunk := source.recv(65536):
                chunks.put((time.time(), chunk))
        except OSError:
            pass
        chunks.put((time.time(), b""))

    def write_chunks(self, destination, chunks, is_delayed):
        try:
            while True:
                receive_time, chunk = chunks.get()
                if is_delayed and receive_time >= self.hold_time:
                    self.is_open.wait()
                    time.sleep(max(receive_time + self.delay - time.time(), 0))
                if not chunk:
                    return destination.shutdown(socket.SHUT_WR)
                destination.sendall(chunk)
        except OSError:
            pass


def reproduce(is_control):
    coordinators = ["first", "second"]
    with Cluster([*coordinators, "worker"], has_metrics=True, proxied_names=coordinators) as cluster:
        proxies = {
            name: DelayProxy((cluster.host, 22000 + index), (cluster.host, 24000 + index))
            for index, name in enumerate(coordinators)
        }
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 600 * 10**6, "old item")])
        cluster.start_agents()
        cluster.set_coordinators(coordinators)
        cluster.wait_until_indexed()
        follower = cluster.start_query("search", "node:worker item", "--follow", "--limit", "all")
        time.sleep(3)
        counts = {name: cluster.read_metric(name, "coordinated_queries_total") for name in coordinators}
        time.sleep(1.2)
        proxy = proxies[
            max(coordinators, key=lambda name: cluster.read_metric(name, "coordinated_queries_total") - counts[name])
        ]
        proxy.hold_traffic()
        time.sleep(1.5)
        # A new file makes the agent save the follower's cursors, as it also does every 10 s.
        cluster.append_lines("worker", [format_line(get_micros(), "other item")], "other.log")
        time.sleep(2.5)
        cluster.stop_agent("worker")
        cluster.append_lines(
            "worker", [format_line(get_micros(), f"outage item {index}") for index in range(NEW_LINE_COUNT)]
        )
        time.sleep(0.7)
        follower.send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.start_agents(["worker"])
        if not is_control:
            proxy.release_traffic()
        time.sleep(1.5)
        follower.send_signal(signal.SIGCONT)
        time.sleep(3)
        if is_control:
            proxy.release_traffic()
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(3)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        texts = [record["text"] for record in records if record["type"] == "line"]
        if not any("late item" in text for text in texts):
            raise RuntimeError("the follower did not print the line that was written after the restart")
        outage_count, summary = sum("outage item" in text for text in texts), records[-1]
        return (
            outage_count == NEW_LINE_COUNT or summary["status"] != "complete",
            f"the {NEW_LINE_COUNT} lines that were written while the agent was down, or a gap",
            (
                f"{outage_count} of them, exit code {follower.returncode}, {describe_summary(summary)} "
                f"notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
