"""A local cluster whose nodes behave as on separate machines, with the certificates and tenants of `benchmarks/fleet`.

Nodes that share an address take themselves for crowded, and serve all clients on one thread. So each has its own.
"""

import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager

from failover.cluster import until

from .nodes import ROOT, PinnedCluster, is_listening
from .operators import Operator

DOOR_SOURCE = "127.0.0.2"


class Machines(PinnedCluster):
    """Entering it only makes its folder, so that a bucket and a door can add their settings before `start_all`."""

    def __init__(self, options, cores_by_node, java_opts, secure):
        super().__init__(options, cores_by_node, java_opts, secure, options.flush_us)
        self.security = self.folder / "security"
        self.own_settings = {"auth": "scram", "security.dir": self.security} if secure else {}

    def __enter__(self):
        return self

    def host(self, node):
        return f"127.0.1.{node}"

    def fleet(self, *words):
        environment = {"QUIRE": self.options.generator, "DATA": self.folder, "OUT": self.folder}
        environment |= {"TENANTS": self.tenants, "HOT_TENANTS": self.hot_tenants}
        done = subprocess.run(
            [ROOT / "benchmarks/fleet", self.folder, *words],
            env=os.environ | {name: str(value) for name, value in environment.items()},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        if done.returncode:
            sys.exit(done.stdout)

    def prepare(self, tenants, hot_tenants):
        self.tenants, self.hot_tenants = tenants, hot_tenants
        self.fleet("prepare", *map(self.address, self.nodes()))
        self.operator = Operator(self.folder)

    def settings(self):
        own = [word for key, value in self.own_settings.items() for word in ("--set", f"{key}={value}")]
        return own + [word for setting in self.options.set for word in ("--set", setting)]

    def keep_on_disk(self, node, folder):
        (self.folder / f"node-{node}").symlink_to(folder)

    def start(self, node):
        environment = {"FLUSH_HOOK_FILE": str(self.flush_orders(node))}
        if (self.folder / f"node-{node}").is_symlink():
            environment["REALLY_FLUSH"] = "yes"
        self.processes[node] = self.launch(node, [self.launcher], self.settings(), environment)

    def start_all(self):
        self.write_launcher()
        for node in self.nodes():
            self.start(node)
        for node, process in self.processes.items():
            until(f"node {node} to be ready", lambda: process.poll() is not None or self.ask(node, "/health/ready"))
            if process.poll() is not None:
                sys.exit(f"node {node} exited:\n{self.log(node)[-1000:]}")
        if self.secure:
            self.fleet("tenants")

    def fetch(self, url):
        return self.operator.fetch(url, logs_in=False)

    def ask(self, node, path):
        if not self.secure:
            return super().ask(node, path)
        return self.operator.fetch(f"https://{self.host(node)}:{self.port(node) + 3}{path}")

    def metrics(self):
        """Each of Quire's series, summed over the nodes, and the time."""
        sums = Counter(time=time.monotonic())
        for node in self.nodes():
            page = until(f"node {node}'s metrics", lambda: self.ask(node, "/metrics"), seconds=30).decode()
            for name, value in re.findall(r"^(quire_\S+) (\S+)$", page, re.MULTILINE):
                sums[name] += float(value)
        return sums

    def expect_door(self, port):
        self.own_settings |= {"front.door": f"{self.host(1)}:{port}", "front.door.proxies": DOOR_SOURCE}

    @contextmanager
    def door(self, port):
        """Runs HAProxy on the caller's cores, and gives its processes."""
        command = [self.options.generator, "door", "run", "--dir", self.folder, "--listen", f"{self.host(1)}:{port}"]
        command += ["--source", DOOR_SOURCE, "--connections-per-address", "40000", "--bootstrap", self.bootstrap]
        keeper = subprocess.Popen([*command, *self.login()], stdout=sys.stderr, start_new_session=True)
        try:
            until("the front door", lambda: is_listening(self.host(1), port + self.size), seconds=60)
            time.sleep(2)
            yield subprocess.check_output(["pgrep", "-s", str(keeper.pid)], text=True).split()
        finally:
            os.killpg(keeper.pid, signal.SIGKILL)
