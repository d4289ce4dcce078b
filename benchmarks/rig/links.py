"""Capped links between the nodes of a local cluster, in a network namespace of the run's own. Clients aren't capped."""

import os
import subprocess
import tempfile
from pathlib import Path

from failover import network

from .nodes import pinned

DEVICE = "links"
TABLE = 100


class Links:
    def __init__(self, cores):
        if network.INSIDE not in os.environ:
            raise SystemExit("refusing to change the machine's own network")
        # The rule for local addresses goes behind ours, which sends what one node has for another through the tunnel.
        between_nodes = f"from {network.EVERY_NODE} to {network.EVERY_NODE}"
        commands = f"""tuntap add {DEVICE} mode tun
            link set {DEVICE} mtu 9000 txqueuelen 20000 up
            route add default dev {DEVICE} table {TABLE}
            rule add preference 2 lookup local
            rule add preference 1 {between_nodes} iif lo lookup {TABLE}
            rule delete preference 0"""
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        for setting in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/{DEVICE}/{setting}").write_text("1")
        self.tools = tempfile.TemporaryDirectory(prefix="rig-")
        program = Path(self.tools.name, "links")
        subprocess.run(["gcc", "-O2", "-o", program, Path(__file__).with_name("links.c")], check=True)
        self.process = subprocess.Popen([*pinned(cores), "chrt", "--fifo", "1", program, DEVICE], stdin=subprocess.PIPE, text=True)

    def set(self, mbit, queue_ms=200, one_way_ms=1, least_percent=100, into=0):
        print(mbit, queue_ms, one_way_ms, least_percent, into, file=self.process.stdin, flush=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.stdin.close()
        self.process.wait()
        self.tools.cleanup()
