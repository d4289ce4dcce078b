"""What the nodes, and the servers beside them, did in some seconds of a run."""

import re
import statistics
import time
from collections import Counter

from . import usage

# Not counting the many safepoints that only take a moment.
LEAST_PAUSE_MS = 0.5


class Second:
    """A line of the generator's progress, and the threads' counts as it came."""

    LINE = re.compile(r" *(-?\d+) s +([\d,]+) acked +([\d,]+) read +([\d,]+) waiting")

    def __init__(self, line, pids_by_role):
        self.number, self.acknowledged, self.read, self.waiting = (int(count.replace(",", "")) for count in line.groups())
        self.threads = {role: usage.Threads(pids) for role, pids in pids_by_role.items()}
        self.clock = time.time()
        self.machine = usage.machine()


def carried(seconds):
    """Messages a second that were both acknowledged and read."""
    return min(sum(second.acknowledged for second in seconds), sum(second.read for second in seconds)) // len(seconds)


def is_swamped(seconds):
    """Half a second's messages wait, and their number has grown in each of the last few seconds."""
    last = [second.waiting for second in seconds[-4:]]
    return len(seconds) > 15 and last == sorted(last) and last[-1] > seconds[-1].acknowledged / 2


def best(seconds, length):
    """The run of seconds that carried the most, with the one before it."""
    return max((seconds[start:][: length + 1] for start in range(max(1, len(seconds) - length))), key=lambda run: carried(run[1:]))


def short(number):
    return f"{number:.2f}".removeprefix("0")


def cpu(seconds, nodes):
    """Cores are a node's mean, without the compiler. The busiest thread of a kind follows in brackets, if it is over half busy."""
    first, last = seconds[0].threads, seconds[-1].threads

    def per_second(role, field):
        return last[role].per_second(first[role], field)

    used, busiest = per_second("nodes", "running_nanos"), Counter()
    for group, nanos in last["nodes"].each_per_second(first["nodes"], "running_nanos"):
        busiest[group] = max(busiest[group], nanos / 1e9)
    cores = (used.total() - used["jit"]) / 1e9
    kinds = ", ".join(
        f"{group} {short(nanos / 1e9 / nodes)}" + f" ({short(busiest[group])})" * (busiest[group] > 0.5)
        for group, nanos in used.most_common()
        if nanos / nodes > 1.5e7
    )
    return (
        f"{1e6 * cores / max(1, carried(seconds[1:])):.1f} us/msg; {cores / nodes:.2f} cores a node: {kinds}; "
        f"engine waited {short(per_second('nodes', 'waiting_nanos')['engine'] / 1e9 / nodes)}; "
        f"{per_second('nodes', 'wake_ups').total() / nodes:.0f} wake-ups/s"
    ) + "".join(f"; {role} {per_second(role, 'running_nanos').total() / 1e9:.2f} cores" for role in first if role != "nodes")


def pauses(seconds, logs):
    lengths = [
        int(nanos) / 1e6
        for file in logs
        for stamp, nanos in re.findall(r"\[(\d+)ms\].* Total: (\d+) ns", file.read_text())
        if seconds[0].clock < int(stamp) / 1e3 < seconds[-1].clock and int(nanos) / 1e6 > LEAST_PAUSE_MS
    ]
    each = len(lengths) / len(logs) / (len(seconds) - 1)
    return f"pauses {each:.1f}/s of {statistics.median(lengths or [0]):.1f} ms, max {max(lengths, default=0):.0f}"


def steal(seconds):
    grown = seconds[-1].machine - seconds[0].machine
    return f"the host took {100 * grown['steal'] / max(1, grown['all']):.1f}%"


def waits(before, after, nodes):
    """Takes the cluster's metrics at two moments. Each figure is a part of the time, for the mean node."""
    grown = {name: (count - before[name]) / (after["time"] - before["time"]) / nodes for name, count in after.items()}
    causes = [
        f"{found[2]} {found[1]} {short(part)}"
        for name, part in grown.items()
        if (found := re.fullmatch(r'quire_write_wait_seconds_total\{cause="(.*)",journals="(.*)"}', name)) and part >= 0.005
    ]
    return (
        f"writes waited for: {', '.join(causes) or 'nothing that is counted'}; quiet ones were late {short(grown.get('quire_quiet_late_seconds_total', 0))}; "
        f"{after['quire_in_sync_changes_total'] - before['quire_in_sync_changes_total']:.0f} changes of in-sync sets"
    )


def bucket(before, after):
    """Takes the cluster's metrics at two moments. Returns whether nothing was amiss, and a line."""

    def megabytes(name):
        return (after[name] - before[name]) / (after["time"] - before["time"]) / 1e6

    def growth(family):
        return sum(count for name, count in (after - before).items() if name.startswith(family))

    failures, requests = growth("quire_bucket_failures_total"), growth("quire_bucket_requests_total")
    is_evicting = after["quire_bucket_evicted_bytes"] > before["quire_bucket_evicted_bytes"]
    return is_evicting and not after["quire_bucket_damaged_reads_total"], (
        f"uploaded {megabytes('quire_bucket_stored_bytes'):.0f} and evicted {megabytes('quire_bucket_evicted_bytes'):.0f} MB/s; "
        f"{after['quire_bucket_waiting_bytes'] / 1e6:.0f} MB waited at the end; {failures:.0f} of {requests:.0f} requests failed"
    )
