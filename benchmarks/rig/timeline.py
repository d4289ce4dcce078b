"""Where the time goes on separate machines: each records itself, and `table` compares them. `benchmarks/fleet` calls this.

  record FILE [PID-FILE METRICS-URL DIR]   appends a line every two seconds; for a node, with its threads and metrics
  table FROM UNTIL FILE...                 between those Unix times, for the median machine, the ninth decile and the last; without rows of zeros
"""

import json
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from . import usage
from .operators import Operator

EVERY_SECONDS = 2
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
FAMILIES = "ack_latency|quiet_ack_latency|flush_latency|appended_messages|in_sync_changes|takeovers|held_back|quiet_late|write_wait|node_capacity|disk_used"
SERIES = re.compile(rf"^((?:jvm_gc_seconds|quire_(?:{FAMILIES})).*) (\S+)$", re.MULTILINE)
WRITE_WAITS = re.compile(r'quire_write_wait_seconds_total\{cause="(.*)",journals="(.*)"}')
LAST_MACHINES = 3


def machine_counts():
    counts = Counter()
    for state, ticks in zip(CORE_STATES, Path("/proc/stat").read_text().split()[1:]):
        counts[f"cores {state}"] = int(ticks) / 100
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    counts |= {f"disk {disk[2]}": int(disk[12]) / 1000 for disk in disks if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", disk[2])}
    for name, figures in (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]):
        counts[f"sent {name.strip()}"] = int(figures.split()[8])
    return counts


def node_counts(pid_file, url, operator):
    """Empty while the node is down."""
    counts = Counter()
    with suppress(OSError):
        for thread in usage.Threads([Path(pid_file).read_text().strip()]).threads.values():
            counts[f"ran {thread.group}"] += thread.running_nanos / 1e9
            counts[f"waited {thread.group}"] += thread.waiting_nanos / 1e9
    for name, value in SERIES.findall((operator.fetch(url) or b"").decode()):
        counts[name] = float(value)
    return counts


def record(file, pid_file=None, url=None, folder=None):
    operator = folder and Operator(Path(folder))
    with open(file, "a", buffering=1) as lines:
        while True:
            counts = {"time": time.time(), **machine_counts(), **(node_counts(pid_file, url, operator) if operator else {})}
            lines.write(json.dumps(counts) + "\n")
            time.sleep(EVERY_SECONDS)


def rates(file, start, end):
    """How fast each count grew. A restart, which sets a node's counts back, is skipped."""
    samples = [sample for sample in map(json.loads, Path(file).read_text().splitlines()) if start <= sample["time"] <= end]
    grown = Counter()
    for before, after in zip(samples, samples[1:]):
        grown.update({name: max(0, count - before[name]) for name, count in after.items() if name in before})
    return Counter({name: growth / grown["time"] for name, growth in grown.items()})


def quantile_ms(grown, histogram, share):
    """Interpolates within a bucket."""
    bounds = {float(found[1]): count for name, count in grown.items() if (found := re.fullmatch(histogram + r'_bucket\{le="(.*)"}', name))}
    wanted, floor, below = share * bounds.get(float("inf"), 0), 0, 0
    for bound, count in sorted(bounds.items()):
        if count >= wanted and count > below:
            return 1000 * (floor if bound == float("inf") else floor + (bound - floor) * (wanted - below) / (count - below))
        floor, below = bound, count
    return 0


def rows(grown):
    def starting(prefix):
        return [count for name, count in grown.items() if name.startswith(prefix)]

    machine = {
        "cores computing": grown["cores user"] + grown["cores nice"],
        "cores in the kernel": grown["cores system"] + grown["cores irq"] + grown["cores softirq"],
        "cores idle": grown["cores idle"] + grown["cores iowait"],
        "cores that the host took": grown["cores steal"],
        "busiest disk, part of the time": max(starting("disk "), default=0),
        "busiest interface, MB/s sent": max(starting("sent "), default=0) / 1e6,
    }
    if not starting("ran "):
        return machine
    threads = {f"cores of {name[4:]}": count for name, count in sorted(grown.items()) if name.startswith("ran ")}
    waits = {f"{found[2]} writes waited for {found[1]}, part of the time": part for name, part in sorted(grown.items()) if (found := WRITE_WAITS.fullmatch(name))}
    return machine | threads | {
        "the node's cores": sum(starting("ran ")),
        "the engine waited for a core, part of the time": grown["waited engine"],
        "all threads waited for a core, cores": sum(starting("waited ")),
        "collecting, ms a second": 1000 * sum(starting("jvm_gc_seconds_total")),
        "flushes a second": grown["quire_flush_latency_seconds_count"],
        "flush p50, ms": quantile_ms(grown, "quire_flush_latency_seconds", 0.5),
        "flush p99, ms": quantile_ms(grown, "quire_flush_latency_seconds", 0.99),
        "commit p50, ms": quantile_ms(grown, "quire_ack_latency_seconds", 0.5),
        "commit p99, ms": quantile_ms(grown, "quire_ack_latency_seconds", 0.99),
        "quiet commit p99, ms": quantile_ms(grown, "quire_quiet_ack_latency_seconds", 0.99),
        "thousand messages led a second": grown["quire_appended_messages_total"] / 1000,
        "quiet writes late, part of the time": grown["quire_quiet_late_seconds_total"],
        "busy tenants held back, part of the time": grown["quire_held_back_seconds_total"],
        "in-sync changes a minute": 60 * grown["quire_in_sync_changes_total"],
    } | waits


def table(start, end, *files):
    machines = {Path(file).stem: rows(rates(file, float(start), float(end))) for file in files}
    names = list(max(machines.values(), key=len))
    last = sorted(machines, key=lambda machine: (machines[machine].get("commit p99, ms", 0), -machines[machine]["cores idle"]))[-LAST_MACHINES:]
    print(f"| {len(machines)} machines | median | 90% | most | {' | '.join(last)} |\n|---|{'--:|' * (3 + len(last))}")
    for name in names:
        ranked = sorted(machine.get(name, 0) for machine in machines.values())
        figures = [ranked[len(ranked) // 2], ranked[(9 * len(ranked) - 1) // 10], ranked[-1], *(machines[each].get(name, 0) for each in last)]
        if ranked[-1] > 0:
            print(f"| {name} | {' | '.join(f'{figure:.2f}' if figure < 10 else f'{figure:.0f}' for figure in figures)} |")


if __name__ == "__main__":
    {"record": record, "table": table}[sys.argv[1]](*sys.argv[2:])
