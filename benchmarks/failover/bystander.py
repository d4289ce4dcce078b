"""A producer on a journal that the victim doesn't hold. It never retries, so it notices anything at all."""
import json
import socket
import struct
import subprocess
import threading
import time

from .cluster import until

TOPIC = b"bystander"
# They are born in eights, and these have more leaders than one node replicates with.
PARTITIONS = 64
PAUSE_SECONDS = 0.01
SLOWEST = "a bystander's slowest write, ms"
REFUSED = "a bystander's refused writes"


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def produce_request(partition):
    """Version 3, with acks=all and one empty message."""
    now = int(time.time() * 1000)
    checked = struct.pack(">hiqqqhii", 0, 0, now, now, -1, -1, -1, 1) + bytes([12, 0, 0, 0, 1, 0, 0])
    batch = struct.pack(">qiibI", 0, 9 + len(checked), -1, 2, crc32c(checked)) + checked
    body = (struct.pack(">hhih", 0, 3, 0, -1) + struct.pack(">hhiih", -1, -1, 30_000, 1, len(TOPIC)) + TOPIC
            + struct.pack(">iii", 1, partition, len(batch)) + batch)
    return struct.pack(">i", len(body)) + body


def journals_of_topic(cluster, name=TOPIC.decode(), partitions=PARTITIONS):
    """Creates the topic if need be, and returns each partition's journal."""
    path = "/api/topic/pieces?name=" + name
    if not cluster.ask(1, path):
        subprocess.run([cluster.options.quire, "topic", "create", name, "--partitions", str(partitions),
                        "--bootstrap", cluster.bootstrap], check=True, stdout=subprocess.DEVNULL)
    return [row["journal"] for row in json.loads(until("the topic", lambda: cluster.ask(1, path)))["partitions"]]


class Bystander:
    """Its figures stay empty in a cluster so small that the victim holds every journal."""

    def __init__(self, cluster, journals, survey, victim):
        self.figures = {}
        self.stopping = threading.Event()
        rows = [survey["journals"][journal] for journal in journals]
        partition = next((index for index, row in enumerate(rows) if victim not in row["replicas"]), None)
        if partition is not None:
            self.figures = {SLOWEST: 0, REFUSED: 0}
            leader = rows[partition]["leader"]
            connection = socket.create_connection((cluster.host(leader), cluster.port(leader)))
            threading.Thread(target=self.write, args=(connection, produce_request(partition)), daemon=True).start()

    def write(self, connection, request):
        error_at = struct.calcsize(">iih") + len(TOPIC) + struct.calcsize(">ii")
        with connection, connection.makefile("rb") as replies:
            while not self.stopping.wait(PAUSE_SECONDS):
                began = time.monotonic()
                try:
                    connection.sendall(request)
                    reply = replies.read(int.from_bytes(replies.read(4), "big"))
                except OSError:
                    reply = b""
                self.figures[SLOWEST] = max(self.figures[SLOWEST], round(1000 * (time.monotonic() - began)))
                self.figures[REFUSED] += reply[error_at:error_at + 2] != b"\0\0"

    def stop(self):
        self.stopping.set()
        return dict(self.figures)
