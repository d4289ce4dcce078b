"""Local clusters whose nodes have cores and heaps of a known size, and the options that all such benchmarks take."""

import os
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from failover.cluster import Cluster, until

ROOT = Path(__file__).resolve().parents[2]
BUILT = ROOT / "dist/quire/bin/quire"
CORES = sorted(os.sched_getaffinity(0))


def jdk_tool(name):
    return ["bash", "-c", f'. "$0" && exec "$JAVA_HOME/bin/{name}" "$@"', ROOT / "bin/find-jdk"]


JAVA = jdk_tool("java")


def add_options(parser):
    add = parser.add_argument
    add("--quire", type=os.path.abspath, metavar="LAUNCHER", help="the build to measure; default: this checkout")
    add(
        "--generator",
        type=os.path.abspath,
        metavar="LAUNCHER",
        help="the build that makes the load; default: this checkout",
    )
    add("--port", type=int, default=19092, help="the first of 4 per node")
    add("--data", type=Path, default="/dev/shm", help="where the nodes keep their data; default: %(default)s")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Quire's nodes")
    add("--java-opts", default="", help="more JVM flags for the nodes, as --java-opts=-Xmx4g")
    add("--logs", dest="out", type=Path, metavar="DIR", help="keep the nodes' logs and the generator's reports here")
    add("bench", nargs="*", help="after --, more options for `quire bench`, which replace the case's")


def parse(parser, words=None):
    """Also builds this checkout if it is needed, and has SIGTERM clean up."""
    options = parser.parse_args(words)
    if not (options.quire and options.generator):
        subprocess.run([ROOT / "bin/build", "--if-stale"], check=True)
    options.quire, options.generator = options.quire or BUILT, options.generator or BUILT
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    return options


def split_cores(for_nodes):
    """The nodes get the first of the cores that this process may use, and the generator and this script the rest."""
    if len(CORES) <= for_nodes:
        sys.exit(f"the nodes take {for_nodes} of the {len(CORES)} cores, which leaves none for the generator")
    os.sched_setaffinity(0, CORES[for_nodes:])
    return CORES[:for_nodes], CORES[for_nodes:]


def listed(numbers):
    return ",".join(map(str, numbers))


def pinned(cores):
    return ["taskset", "-c", listed(cores)]


def is_in_memory(folder):
    return subprocess.check_output(["stat", "-f", "-c", "%T", folder], text=True).strip() == "tmpfs"


def is_listening(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def is_running(pid):
    try:
        return (
            Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


def slow_flush(folder, micros, call="fdatasync"):
    """Builds a library that makes the call take so long, and returns its path."""
    library, source = str(Path(folder, "flush.so")), Path(__file__).with_name("flush.c")
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", f"-DMICROS={micros}", f"-Dfdatasync={call}", "-o", library, source], check=True)
    return library


class PinnedCluster(Cluster):
    def __init__(self, options, cores_by_node, java_opts, secure=False, flush_micros=0, racks=0):
        """A flush is made to take flush_micros only if the data is in memory: a real disk's are left alone."""
        super().__init__(options, len(cores_by_node))
        self.secure = secure
        # Not beside the data, where programs may be forbidden to run.
        self.tools = tempfile.TemporaryDirectory(prefix="rig-")
        self.launcher = Path(self.tools.name, "quire")
        self.cores_by_node, self.racks = cores_by_node, racks
        share = max(1, len(set().union(*cores_by_node)) // len(cores_by_node))
        self.environment = {"JAVA_OPTS": f"{java_opts} {options.java_opts}", "QUIRE_CORES": str(share)}
        if flush_micros and is_in_memory(self.folder):
            self.environment["LD_PRELOAD"] = slow_flush(self.tools.name, flush_micros)
        self.write_launcher()

    def write_launcher(self):
        """It is called as `quire node --id N ...`."""
        environment = " ".join(f"{name}={shlex.quote(value)}" for name, value in self.environment.items())
        rack = f" --set rack=rack$(($3 % {self.racks}))" if self.racks else ""
        self.launcher.write_text(
            "#!/bin/bash\n"
            f"cores=(- {' '.join(map(listed, self.cores_by_node))})\n"
            f'{environment} exec taskset -c "${{cores[$3]}}" {shlex.quote(str(self.options.quire))} "$@"{rack}\n'
        )
        self.launcher.chmod(0o755)

    def __exit__(self, *_):
        pids = self.pids()
        super().__exit__()
        until("the nodes to end", lambda: not any(map(is_running, pids)))
        self.tools.cleanup()

    def confinement(self):
        return ["env", f"JAVA_OPTS=-Dquire.launcher={self.launcher}"]

    def settings(self):
        return super().settings() + ["--secure"] * self.secure

    def pids(self):
        return [int(file.read_text()) for file in sorted(self.folder.glob("node-*.pid"))]

    def login(self):
        return ["--client-config", self.folder / "client.properties"] * self.secure


def add_node_options(parser, cores_each):
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--node-cores", type=int, default=cores_each, help="each node's own; default: %(default)s")
    parser.add_argument("--crowd", action="store_true", help="let the nodes share all their cores")
    parser.add_argument("--flush-us", type=int, default=250, help="how long a flush sleeps, if the data is in memory")


def cores_by_node(options):
    """As add_node_options describes them, and then the cores that are left."""
    cores, rest = split_cores(options.nodes * options.node_cores)
    each = options.node_cores
    return [cores if options.crowd else cores[node * each :][:each] for node in range(options.nodes)], rest


def separate_nodes(options, secure, racks=0):
    """A cluster as add_node_options describes it."""
    flags = f"-XX:ActiveProcessorCount={max(2, options.node_cores)} -Xms2g -Xmx2g"
    return PinnedCluster(options, cores_by_node(options)[0], flags, secure, options.flush_us, racks)
