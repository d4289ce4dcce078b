"""A local cluster, driven as an operator would: by the command line, signals and the HTTP port."""
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from contextlib import suppress
from datetime import datetime
from pathlib import Path

PORTS_PER_NODE = 4
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(what, condition, seconds=120, every=0.05):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise SystemExit(f"waited {seconds} s for {what}")
        time.sleep(every)
    return value


class Cluster:
    def __init__(self, options, size):
        self.options = options
        self.size = size
        self.processes = {}
        self.bootstrap = ",".join(self.address(node) for node in (1, 2, 3))
        self.founders = ",".join(f"{node}@{self.address(node)}" for node in range(1, 6 if size >= 5 else 4))
        self.folder = Path(tempfile.mkdtemp(prefix="cluster-", dir=options.data))
        if options.out:
            options.out.mkdir(parents=True, exist_ok=True)

    def __enter__(self):
        try:
            self.grow(self.size)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes():
            with suppress(OSError):
                self.signal(node, signal.SIGKILL)
        if self.options.out:
            for file in [*self.folder.glob("*.log"), *self.folder.glob("*.json")]:
                shutil.copy(file, self.options.out)
        shutil.rmtree(self.folder, ignore_errors=True)

    def nodes(self):
        return range(1, self.size + 1)

    def client_bootstrap(self):
        return self.bootstrap

    def host(self, node):
        return "127.0.0.1"

    def address(self, node):
        return f"{self.host(node)}:{self.port(node)}"

    def port(self, node):
        return self.options.port + PORTS_PER_NODE * (node - 1)

    def confinement(self):
        return ["taskset", "-c", self.options.node_cpus] if self.options.node_cpus else []

    def settings(self):
        return [word for setting in self.options.set for word in ("--set", setting)]

    def command(self, *arguments, **how):
        """Starts `quire cluster ...`, whose nodes inherit its processors."""
        return subprocess.Popen([*self.confinement(), self.options.quire, "cluster", *arguments, "--dir", self.folder],
                                stdout=subprocess.DEVNULL, text=True, **how)

    def start_stopped(self):
        return self.command("up", "--nodes", str(self.size), "--port", str(self.options.port), *self.settings(),
                            stderr=subprocess.PIPE)

    def start(self, node):
        self.start_stopped()

    def launch(self, node, launcher, settings, environment):
        """Starts one node without `quire cluster`, which gives all the same address."""
        with (self.folder / f"node-{node}.log").open("a") as log:
            process = subprocess.Popen(
                [*launcher, "node", "--id", str(node), "--data", self.folder / f"node-{node}",
                 "--host", self.host(node), "--port", str(self.port(node)), "--controllers", self.founders, *settings],
                stdout=log, stderr=log, env=os.environ | environment)
        (self.folder / f"node-{node}.pid").write_text(str(process.pid))
        return process

    def stop(self, node, number):
        self.processes[node].send_signal(number)
        self.processes[node].wait()

    def flush_orders(self, node):
        """While this file exists, each of the node's flushes takes the milliseconds that it names."""
        return self.folder / f"flush-orders-{node}"

    def await_ready(self, node):
        until(f"node {node} to be ready", lambda: self.ask(node, "/health/ready"))

    def grow(self, size):
        self.size = size
        finish(self.start_stopped())

    def signal(self, node, number):
        pid = int((self.folder / f"node-{node}.pid").read_text())
        # The pid of a node that has stopped may since have gone to another program.
        if str(self.folder).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
            os.kill(pid, number)

    def ask(self, node, path, method="GET"):
        """The body of the answer, or None if there is no good one."""
        request = urllib.request.Request(f"http://{self.host(node)}:{self.port(node) + 3}{path}", method=method,
                                         headers={"Content-Type": "application/json"})
        try:
            with HTTP.open(request, timeout=10) as answer:
                return answer.read()
        except OSError:
            return None

    def report(self, node):
        return json.loads(self.ask(node, "/api/node") or "null")

    def survey(self, node=1):
        return json.loads(until(f"node {node} to describe the cluster", lambda: self.ask(node, "/api/cluster")))

    def log(self, node):
        return (self.folder / f"node-{node}.log").read_text()

    def logged_after(self, moment, pattern, nodes):
        """How many milliseconds after a time of day each such line of these nodes was logged."""
        stamps = (stamp for node in nodes
                  for stamp in re.findall(rf"^(\S+ \S+) \w+ +(?:{pattern})", self.log(node), re.MULTILINE))
        delays = (round(1000 * (datetime.fromisoformat(stamp).timestamp() - moment)) for stamp in stamps)
        return sorted(delay for delay in delays if delay >= 0)


def finish(process):
    _, complaint = process.communicate()
    if process.returncode:
        raise SystemExit(complaint)
