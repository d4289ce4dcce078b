"""Faults at peak traffic, with TLS, logins and tenants on their own connections. Each node has cores of its own.

The steps run in order on one cluster in three zones. NODE is a number, or c for the active controller.

  calm:SECONDS  kill:NODE:SECONDS  empty:NODE  freeze:NODE:SECONDS  zone:NODE:SECONDS  roll[:NODES]
  slow-disk:NODE:SECONDS:MS  half-cpu:NODE:SECONDS  surge:RATE:SECONDS  storm:CLIENTS
  links:SECONDS:MBIT[:QUEUE_MS[:ONE_WAY_MS[:LEAST_PERCENT[:INTO]]]]

`links` needs root. It caps what each node sends to the others, from then on, and is then as `calm`. The queue is 200 ms deep and the way
takes 1 ms, unless it says otherwise. With LEAST_PERCENT the rate changes every 50 ms, down to that. With INTO only the way to that node is capped.

Each prints a line for its duration, and a fault prints another for the time until all is well again. A second is bad if
quiet tenants' p99 is over 50 ms to the acknowledgement or 100 ms to the consumer, or hot tenants' is over 1 s.
With --stock, each line also gives the longest wait of Java's own clients. The last line is for all faults, each until its journals were home.
Take the rate as 65% of what `benchmarks/service` sustains with the same nodes. Exits 0 if every message was verified.

--thirty stands for the whole service on one large machine:

  {thirty}
"""

import argparse
import json
import re
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import namedtuple
from contextlib import ExitStack
from pathlib import Path

from rig import hogs, minio, nodes
from rig.generator import Generator
from rig.links import Links
from rig.machines import Machines

from . import network, storm
from .cluster import until
from .deployment import hook_library
from .stock_tenants import StockTenants

ZONES = 3
PARTITIONS_PER_TENANT = 5
CALM_SECONDS = 5
THIRTY = """--nodes 30 --tenants 30000 --hot-tenants 60 --shared-connections --bucket --front-door --heap 1g --rate 100000 --warmup 120
  --steps calm:5,kill:7:5,freeze:8:8,zone:c:10,slow-disk:9:10:100,roll"""
PROGRESS = re.compile(
    r" *\d+ s +([\d,]+) acked +[\d,]+ read +([\d,]+) waiting +p99 ms: quiet ack ([\d.]+), read ([\d.]+);"
    r" hot read ([\d.]+) +slowest ack (\d+)"
)
Second = namedtuple("Second", "ended acknowledged waiting quiet_ms quiet_read_ms hot_ms slowest_ms")


def parse_arguments():
    parser = argparse.ArgumentParser("bin/failover peak", description=__doc__.format(thirty=THIRTY), formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--steps", required=True, help="with commas between them")
    add("--rate", type=int, required=True, help="messages a second, of the whole cluster")
    add("--tenants", type=int, default=2000, help="default: %(default)s")
    add("--hot-tenants", type=int, default=12, help="with five partitions each; default: %(default)s")
    add("--stock", type=int, default=0, metavar="TENANTS", help="so many also have Java's producer, and its consumer in a group")
    add("--retention", default="15s", help="of hot partitions, which bounds what a node must copy; default: %(default)s")
    add("--warmup", type=int, default=40, metavar="SECONDS", help="default: %(default)s")
    add("--patience", type=int, default=75, metavar="SECONDS", help="for all to be well after a fault; default: %(default)s")
    add("--shared-connections", action="store_true", help="all tenants share a few")
    add("--bucket", action="store_true", help="nodes upload to a MinIO, and evict")
    add("--front-door", action="store_true", help="clients go through one, and have the default timeout of 30 s instead of 3 s")
    add("--on-disk", type=Path, metavar="DIR", help="the last node keeps its data there, and really flushes it")
    add("--load-cores", type=int, help="instead of --node-cores: keep so many for the load, and let the nodes share the rest")
    add("--thirty", action="store_true", help="see above; other options override it")
    add("--heap", default="2g", help="of each node; default: %(default)s")
    nodes.add_node_options(parser, cores_each=2)
    nodes.add_options(parser)
    parser.set_defaults(nodes=6)
    words = sys.argv[2:]
    if "--thirty" in words:
        words = [*THIRTY.split(), "--load-cores", str(len(nodes.CORES) // 4), *words]
    options = nodes.parse(parser, words)
    options.steps = [step.split(":") for step in options.steps.split(",")]
    if unknown := [name for name, *_ in options.steps if name not in STEPS]:
        parser.error(f"there is no step called {unknown[0]}")
    return options


def has_step(options, *names):
    return any(name in names for name, *_ in options.steps)


class Peak:
    def __init__(self, options, stack):
        self.options = options
        self.seconds = []
        if options.load_cores:
            shared, rest = nodes.split_cores(len(nodes.CORES) - options.load_cores)
            self.cores_by_node = [shared] * options.nodes
        else:
            self.cores_by_node, rest = nodes.cores_by_node(options)
        # So that what a step adds doesn't slow the generator that measures.
        self.load_cores, self.spare_cores = rest[: -(len(rest) * 2 // 5) or None], rest[-(len(rest) * 2 // 5) :]
        self.links = stack.enter_context(Links(self.spare_cores)) if has_step(options, "links") else None
        flags = f"-XX:ActiveProcessorCount={max(2, options.node_cores)} -Xms{options.heap} -Xmx{options.heap} -XX:+AlwaysPreTouch"
        disk = options.on_disk and stack.enter_context(tempfile.TemporaryDirectory(dir=options.on_disk))
        self.cluster = cluster = stack.enter_context(Machines(options, self.cores_by_node, flags, secure=True))
        cluster.racks = ZONES
        if has_step(options, "slow-disk"):
            cluster.environment["LD_PRELOAD"] = f"{hook_library()} {cluster.environment.get('LD_PRELOAD', '')}"
        cluster.prepare(options.tenants, options.hot_tenants)
        if disk:
            cluster.keep_on_disk(options.nodes, disk)
        self.bucket_port = cluster.port(options.nodes + 1)
        self.door_port = self.bucket_port + 1
        if options.bucket:
            stack.enter_context(minio.bucket(cluster, self.bucket_port, self.spare_cores))
        if options.front_door:
            cluster.expect_door(self.door_port)
        cluster.start_all()
        if options.front_door:
            stack.enter_context(cluster.door(self.door_port))
        words = ["--duration", "600m", "--stop-file", cluster.folder / "stop", "--hot-retention", options.retention]
        if options.front_door:
            words += ["--request-timeout", "30s", "--stock-tenants", options.nodes]
        words += ["--rate", options.rate, "--warmup", f"{options.warmup}s", "--ramp", f"{options.warmup // 2}s"]
        self.load = stack.enter_context(self.generator("load", self.load_cores, options.tenants, words))
        self.reader = threading.Thread(target=self.follow, daemon=True)
        self.reader.start()
        self.stock = options.stock and stack.enter_context(StockTenants(options, cluster, self.spare_cores))
        until("the load to warm up", lambda: self.seconds or not self.reader.is_alive(), seconds=900)
        if self.stock:
            self.stock.await_start()

    def generator(self, name, cores, tenants, words):
        hot = PARTITIONS_PER_TENANT * self.options.hot_tenants
        common = f"""--tenants {tenants} --partitions {PARTITIONS_PER_TENANT * tenants} --hot-partitions {hot} --zipf 0.6
            --stock-tenants 0 --request-timeout 3s --quiet-retention 3m --hot-clients {self.options.hot_tenants}""".split()
        if not self.options.shared_connections:
            common += ["--own-connections", "--tenant-passwords", self.cluster.folder / "passwords"]
        return Generator(self.options, self.cluster, cores, name, [*common, *words], heap="4g", flags="-XX:+UseZGC")

    def follow(self):
        for line in self.load.lines():
            if found := PROGRESS.match(line):
                self.seconds.append(Second(time.monotonic(), *(float(text.replace(",", "")) for text in found.groups())))

    def since(self, moment):
        return [second for second in self.seconds if second.ended > moment]

    def is_good(self, second):
        return (
            second.quiet_ms < 50
            and second.quiet_read_ms < 100
            and second.hot_ms < 1000
            and second.waiting < self.options.rate / 2
        )

    def describe(self, since):
        _, *columns = zip(*(seconds := self.since(since) or self.seconds[-1:]))
        acknowledged, _, quiet, _, hot, slowest = columns
        return (
            f"{sum(not self.is_good(second) for second in seconds)} of {len(seconds)} s bad; stall {max(slowest):.0f} ms; "
            f"quiet p99 {statistics.median(quiet):.0f}, worst {max(quiet):.0f}; hot p99 {max(hot):.0f}; "
            f"{statistics.mean(acknowledged):.0f}/s"
        ) + self.describe_stock(since)

    def describe_stock(self, since):
        return f"; {self.stock.describe(since)}" if self.stock else ""

    def survey(self):
        answers = (self.cluster.ask(node, "/api/cluster") for node in self.cluster.nodes())
        return json.loads(next(filter(None, answers)))

    def node(self, name):
        return self.survey()["controller"] if name == "c" else int(name)

    def await_well(self):
        """Returns how long it took until every journal was in sync and home, once clients too have long been calm."""
        began, home = time.monotonic(), None
        while time.monotonic() < began + self.options.patience:
            time.sleep(1)
            survey = self.survey()
            short = [row["id"] for row in survey["journals"] if len(row["inSync"]) < ZONES]
            away = [row["id"] for row in survey["journals"] if row["leader"] != row["replicas"][0]]
            print(f"short of copies: {short}; led by a stand-in: {away}", file=sys.stderr, flush=True)
            is_whole = all(row["report"] for row in survey["nodes"]) and not short and not away
            home = (home or round(time.monotonic() - began)) if is_whole else None
            last = self.since(began)[-CALM_SECONDS:]
            if home and len(last) == CALM_SECONDS and sum(map(self.is_good, last)) >= CALM_SECONDS - 1:
                break
        return home

    def shares(self):
        """What each node holds of the bytes that are being written, as a percentage of the mean."""
        journals = self.survey()["journals"]
        held = [sum(row.get("bytesPerSecond") or 0 for row in journals if node in row["replicas"]) for node in self.cluster.nodes()]
        return [round(100 * each / max(1, statistics.mean(held))) for each in held]

    def finish(self):
        (self.cluster.folder / "stop").touch()
        return (self.stock and self.stock.finish()) or self.load.process.wait()


def calm(_, seconds):
    time.sleep(int(seconds))


def cap_links(peak, seconds, *conditions):
    peak.links.set(*conditions)
    time.sleep(int(seconds))


def kill(peak, name, seconds, wipes=False):
    node = peak.node(name)
    peak.cluster.stop(node, signal.SIGKILL)
    if wipes:
        shutil.rmtree(folder := (peak.cluster.folder / f"node-{node}").resolve())
        folder.mkdir(mode=0o700)
    time.sleep(int(seconds))
    peak.cluster.start(node)


def empty(peak, name):
    kill(peak, name, 5, wipes=True)


def freeze(peak, name, seconds):
    node = peak.node(name)
    peak.cluster.signal(node, signal.SIGSTOP)
    time.sleep(int(seconds))
    peak.cluster.signal(node, signal.SIGCONT)


def zone(peak, name, seconds):
    """The zone of that node hears nobody else."""
    node = peak.node(name)
    hosts = "{ " + ", ".join(peak.cluster.host(each) for each in peak.cluster.nodes() if each % ZONES == node % ZONES) + " }"
    # The bucket and the door have the first node's address, but belong to no zone.
    ports = f"{peak.bucket_port}-{peak.door_port + peak.options.nodes}"
    others = f"tcp sport != {ports} tcp dport != {ports}"
    network.cut([f"ip saddr {hosts} ip daddr != {hosts} {others}", f"ip daddr {hosts} ip saddr != {hosts} {others}"])
    time.sleep(int(seconds))
    network.heal()


def roll(peak, count=None):
    """As the runbook says. The active controller goes last."""
    cluster, active = peak.cluster, peak.node("c")
    for node in sorted(cluster.nodes(), key=lambda each: each == active)[-int(count or cluster.size) :]:
        check = [peak.options.generator, "node", "safe-to-stop", str(node), "--wait", "--bootstrap", cluster.bootstrap]
        subprocess.run([*check, *cluster.login()], stdout=sys.stderr, check=True)
        cluster.stop(node, signal.SIGTERM)
        cluster.start(node)
        until(f"node {node} to be ready", lambda: cluster.ask(node, "/health/ready"), seconds=300, every=0.5)


def slow_disk(peak, name, seconds, millis):
    orders = peak.cluster.flush_orders(peak.node(name))
    orders.write_text(millis)
    time.sleep(int(seconds))
    orders.unlink()


def half_cpu(peak, name, seconds):
    """An ordinary busy loop would take far more than half, where Linux shares cores by session."""
    hogs.require_permission()
    with hogs.hogs(peak.cores_by_node[peak.node(name) - 1], part=1 / 2):
        time.sleep(int(seconds))


def surge(peak, rate, seconds):
    """Hot tenants add that rate, on other topics. The figures are of the steady load."""
    words = f"--topic surge --quiet-share 0.0001 --hot-retention 3s --rate {rate} --warmup 0s --duration 600m"
    with peak.generator("surge", peak.spare_cores, 2 * peak.options.hot_tenants, words.split()) as added:
        for line in added.process.stderr:
            print("added load:", line, end="", file=sys.stderr, flush=True)
            if PROGRESS.match(line):
                break
        else:
            sys.exit("the added load didn't start")
        began, before = time.monotonic(), peak.cluster.metrics()
        time.sleep(int(seconds))
        grown = peak.cluster.metrics() - before
    print(f"both loads together carried {grown['quire_appended_messages_total'] / grown['time']:.0f}/s", flush=True)
    return began


def log_in_at_once(peak, clients):
    print(storm.run(peak.cluster, int(clients), peak.spare_cores), flush=True)


STEPS = {"calm": calm, "kill": kill, "empty": empty, "freeze": freeze, "zone": zone, "roll": roll}
STEPS |= {"slow-disk": slow_disk, "half-cpu": half_cpu, "surge": surge, "storm": log_in_at_once, "links": cap_links}


def main():
    options = parse_arguments()
    if has_step(options, "zone", "links"):
        network.enter_namespace()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with ExitStack() as stack:
        peak, faulty = Peak(options, stack), []
        for name, *arguments in options.steps:
            title, began = ":".join([name, *arguments]), time.monotonic()
            print(time.strftime("%H:%M:%S"), title, file=sys.stderr, flush=True)
            began = STEPS[name](peak, *arguments) or began
            print(f"{title}: {peak.describe(began)}", flush=True)
            if name not in ("calm", "links"):
                ended = time.monotonic()
                print(time.strftime("%H:%M:%S"), "ended", file=sys.stderr, flush=True)
                home = peak.await_well()
                print(f"  after: {peak.describe(ended)}; home after {home} s; shares {peak.shares()}", flush=True)
                faulty += [second for second in peak.since(began) if home is None or second.ended <= ended + home + 1]
        if faulty:
            bad = sum(not peak.is_good(second) for second in faulty)
            print(f"in all: {bad} of {len(faulty)} s bad, {100 * bad / len(faulty):.0f}%{peak.describe_stock(faulty[0].ended - 1)}", flush=True)
        return peak.finish()
