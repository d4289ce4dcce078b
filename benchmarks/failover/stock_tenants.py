"""Tenants with Java's own producer and consumer, beside the generator, whose waits also depend on its queue of logins."""

import subprocess
import sys
import threading
import time
from collections import namedtuple
from pathlib import Path

from rig.nodes import JAVA, pinned

from .cluster import until

Second = namedtuple("Second", "ended write_ms read_ms commit_ms")


class StockTenants:
    def __init__(self, options, cluster, cores):
        library = Path(options.generator).resolve().parents[1] / "lib"
        jars = [str(jar) for name in ("kafka-clients", "slf4j-api") for jar in library.glob(name + "-*.jar")]
        flags = ["-Xmx2g", "-XX:+UseZGC", "-Dslf4j.internal.verbosity=ERROR", "-cp", ":".join(jars)]
        program = [Path(__file__).with_name("StockTenants.java"), cluster.folder, str(options.stock)]
        self.seconds = []
        self.process = subprocess.Popen([*pinned(cores), *JAVA, *flags, *program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self.follow, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def follow(self):
        for line in self.process.stdout:
            print(time.strftime("%H:%M:%S"), "stock clients' longest write, read and commit:", line, end="", file=sys.stderr, flush=True)
            self.seconds.append(Second(time.monotonic(), *map(int, line.split()[::2])))

    def await_start(self):
        """Their first seconds' waits include joining their groups."""
        until("the stock clients to start", lambda: len(self.seconds) > 1 or self.process.poll() is not None, seconds=300)
        if self.process.poll() is not None:
            sys.exit("the stock clients didn't start")

    def describe(self, since):
        _, *columns = zip(*([second for second in self.seconds if second.ended > since] or self.seconds[-1:]))
        write, read, commit = map(max, columns)
        return f"stock clients' longest wait {max(write, read, commit)} ms (write {write}, read {read}, commit {commit})"

    def finish(self):
        self.process.stdin.close()
        return self.process.wait()
