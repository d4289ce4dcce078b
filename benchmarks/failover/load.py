"""`quire bench` in the background, and what its clients saw in each second."""
import re
import subprocess
import sys
import threading
import time
from collections import namedtuple

from .cluster import until

PROGRESS = re.compile(r" *\d+ s +([\d,]+) acked .* ([\d,]+) waiting .* quiet ack (\d+)"
                      r".* slowest ack (\d+)(?: +(\d+) retried)?")
Second = namedtuple("Second", "ended acknowledged waiting quiet_p99_ms slowest_ms retried")


class Load:
    def __init__(self, options, cluster, environment=None):
        self.rate = options.rate
        self.seconds = []
        self.stop_file = cluster.folder / "stop"
        self.log = cluster.folder / "bench.log"
        # A consumer waits on a paused node for its whole timeout, and its messages must outlast that.
        pausing = any(event.startswith(("pause", "cut", "sick", "zone")) for event in options.event)
        lengthen = pausing and "--hot-retention" not in options.bench
        retention = ["--hot-retention", f"{options.request_timeout + 15}s"] if lengthen else []
        self.process = subprocess.Popen(
            [options.quire, "bench", "--bootstrap", cluster.client_bootstrap(), "--partitions", str(options.partitions),
             "--rate", str(options.rate), "--warmup", f"{options.warmup}s", "--duration", "600m",
             "--request-timeout", f"{options.request_timeout}s",
             "--groups", str(options.groups),
             "--stop-file", self.stop_file, "--json", cluster.folder / "bench.json", *retention, *options.bench],
            stderr=subprocess.PIPE, text=True, env=environment)
        threading.Thread(target=self.follow, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def follow(self):
        with self.log.open("w", buffering=1) as log:
            for line in self.process.stderr:
                log.write(time.strftime("%H:%M:%S ") + line)
                if found := PROGRESS.match(line):
                    numbers = (int(text.replace(",", "")) for text in found.groups("0"))
                    self.seconds.append(Second(time.monotonic(), *numbers))

    def latest(self):
        if self.process.poll() is not None:
            sys.exit("failover: the load has ended: " + self.log.read_text()[-500:])
        return self.seconds[-1] if self.seconds else None

    def await_warm(self):
        until("the load to warm up", self.latest, seconds=900)

    def await_caught_up(self, not_before=0):
        """Waits for a second that ends from now on with under a quarter of a second's messages waiting."""
        since = max(time.monotonic(), not_before)
        until("the clients to catch up", lambda: self.latest().ended > since and self.latest().waiting < self.rate / 4)

    def since(self, moment):
        return [second for second in self.seconds if second.ended > moment]

    def stall_ms(self, since):
        """The longest that a write waited, of those that have been acknowledged since the moment."""
        return max(second.slowest_ms for second in self.since(since))

    def finish(self):
        self.stop_file.touch()
        return self.process.wait()
