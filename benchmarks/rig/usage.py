"""What the nodes' threads use, by the scheduler's own counts, and what the nodes count themselves."""

import re
import time
from collections import Counter, namedtuple
from pathlib import Path

THREAD_GROUPS = {
    "engine": "engine",
    "hot": "hot-links",
    "flusher": "flusher",
    "storage": "storage",
    "maintenance": "maintenance",
    "front": "kafka|client",
    "jit": "C[12] Compiler",
    "gc": "GC Thread|G1 |ZWorker|ZDriver|ZDirector|Shenandoah|VM Thread",
}
METRICS = {
    "flushes": "quire_flush_latency_seconds_count",
    "peerMessages": "quire_replication_messages_total",
    "batches": "quire_appended_batches_total",
    "gcSeconds": "jvm_gc_seconds",
}
Thread = namedtuple("Thread", "group running_nanos waiting_nanos wake_ups", defaults=(None, 0, 0, 0))


class Threads:
    """All threads of some processes, at one moment."""

    def __init__(self, pids):
        self.threads = {}
        for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
            try:
                name, counts = (task / "comm").read_text(), (task / "schedstat").read_text().split()
            except OSError:
                continue  # It has just ended.
            group = next((group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name)), "other")
            self.threads[task] = Thread(group, *map(int, counts))
        self.time = time.monotonic()

    def per_second(self, earlier, field):
        """By group of threads."""
        sums = Counter()
        for task, now in self.threads.items():
            growth = getattr(now, field) - getattr(earlier.threads.get(task, Thread()), field)
            sums[now.group] += growth / (self.time - earlier.time)
        return sums


def counters(cluster, cores):
    """Running totals. CPU times are in hundredths of a second. A secure cluster's metrics need a login, and are left out."""
    sums = Counter(time=time.monotonic())
    for fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if fields[0] in {f"cpu{core}" for core in cores}:
            sums["steal"] += int(fields[8])
    for pid in cluster.pids():
        user, kernel = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        sums.update(user=int(user), kernel=int(kernel))
    for node in () if cluster.secure else cluster.nodes():
        for line in (cluster.ask(node, "/metrics") or b"").decode().splitlines():
            sums.update({name: float(line.split()[-1]) for name, metric in METRICS.items() if line.startswith(metric)})
    return sums


def in_cores(nanos):
    return {group: round(count / 1e9, 2) for group, count in sorted(nanos.items())}
