"""What the nodes' threads use, by the scheduler's own counts."""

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
    "groups": "quire-groups|.group",
    # Calls to the bucket are nearly all that a loaded node's virtual threads do.
    "bucket": "tier-|bucket-|sdk-|ForkJoinPool-",
    "jit": "C[12] Compiler",
    "gc": "GC Thread|G1 |ZWorker|ZDriver|ZDirector|Shenandoah|VM Thread",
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

    def each_per_second(self, earlier, field):
        """Each thread's group, and how fast its count grew."""
        for task, now in self.threads.items():
            growth = getattr(now, field) - getattr(earlier.threads.get(task, Thread()), field)
            yield now.group, growth / (self.time - earlier.time)

    def per_second(self, earlier, field):
        """By group of threads."""
        sums = Counter()
        for group, growth in self.each_per_second(earlier, field):
            sums[group] += growth
        return sums


def machine():
    """All cores' time so far, and the part of it that a virtual machine's host took."""
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
    return Counter(all=sum(ticks), steal=ticks[7])
