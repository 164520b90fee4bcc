"""Measures a server's clock against the client's, so that their logs can be compared. Run it on the client."""

import argparse
import socket
import struct
import time

PROBE_COUNT = 20
PROBE_TIMEOUT_SECONDS = 1.0


def measure_offset(server: str) -> tuple[float, float] | None:
    """Returns the local time, and the local clock minus that of `server` (HOST:PORT). None if no probe returns."""
    host, _, port = server.rpartition(":")
    samples = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
        connection.settimeout(PROBE_TIMEOUT_SECONDS)
        connection.connect((host, int(port)))
        for _ in range(PROBE_COUNT):
            try:
                connection.send(struct.pack("d", time.time()))
                sent, remote_time = struct.unpack("dd", connection.recv(16))
            except OSError:
                continue
            now = time.time()
            samples.append((now - sent, now, (sent + now) / 2 - remote_time))
            time.sleep(0.1)
    return min(samples)[1:] if samples else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, required=True)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
        listener.bind(("", parser.parse_args().port))
        while True:
            probe, address = listener.recvfrom(8)
            listener.sendto(probe + struct.pack("d", time.time()), address)


if __name__ == "__main__":
    main()
