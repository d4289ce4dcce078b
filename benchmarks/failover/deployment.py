"""A local cluster laid out like a real one: each node has its own address, and there may be zones and a front door."""
import os
import subprocess
from pathlib import Path

from .cluster import Cluster, until

ROOT = Path(__file__).resolve().parents[2]
TEST_RESOURCES = ROOT / "quire-system-tests/src/main/resources/quire/system/faults"
DOOR_SOURCE = "127.0.0.2"
ESTABLISHED, TIME_WAIT, LISTENING = "01", "06", "0A"


class Deployment(Cluster):
    def __init__(self, options, size):
        super().__init__(options, size)
        self.door_port = self.port(options.nodes + 1)
        self.release = options.quire
        self.door = None
        self.preload = {"LD_PRELOAD": str(hook_library())} if "sick-disk" in options.event else {}

    def __exit__(self, *_):
        if self.door:
            self.door.terminate()
            self.door.wait()
        super().__exit__()

    def host(self, node):
        return f"127.0.1.{node}"

    def zone(self, node):
        return node % self.options.zones

    def client_bootstrap(self):
        return ",".join(f"127.0.0.1:{self.door_port + node}" for node in (1, 2, 3)) if self.door else self.bootstrap

    def start(self, node):
        settings = self.settings()
        if self.options.zones > 1:
            settings += ["--set", f"rack=zone{self.zone(node)}"]
        if self.options.front_door:
            settings += ["--set", f"front.door=127.0.0.1:{self.door_port}", "--set", f"front.door.proxies={DOOR_SOURCE}"]
        cores = max(2, len(os.sched_getaffinity(0)) // self.size)
        java = {"JAVA_OPTS": f"-XX:ActiveProcessorCount={cores} {os.environ.get('JAVA_OPTS', '')}",
                "FLUSH_HOOK_FILE": str(self.flush_orders(node))}
        self.processes[node] = self.launch(node, [*self.confinement(), self.release], settings, java | self.preload)

    def grow(self, size):
        self.size = size
        for node in self.nodes():
            if node not in self.processes:
                self.start(node)
        for node in self.nodes():
            self.await_ready(node)
        if self.options.front_door and not self.door:
            with (self.folder / "front-door.log").open("w") as log:
                self.door = subprocess.Popen(
                    [self.options.quire, "door", "run", "--dir", self.folder, "--listen", f"127.0.0.1:{self.door_port}",
                     "--source", DOOR_SOURCE, "--bootstrap", self.bootstrap], stdout=log, stderr=log)
            until("the front door", lambda: len(self.door_sockets(LISTENING)) >= size)

    def door_sockets(self, state=ESTABLISHED):
        return {(own, other) for own, other in sockets(state) if int(own[-4:], 16) - self.door_port in self.nodes()}

    def closed_by_clients(self):
        """In the last minute, since the end that closes first lingers that long."""
        return {(other, own) for own, other in sockets(TIME_WAIT)}


def sockets(state):
    """The two ends of each."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {(row[1], row[2]) for row in rows if row[3] == state}


def hook_library():
    library = ROOT / "target/flush-hook.so"
    library.parent.mkdir(exist_ok=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, TEST_RESOURCES / "flush-hook.c", "-ldl"], check=True)
    return library
