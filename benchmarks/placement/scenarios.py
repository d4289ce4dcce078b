"""Each scenario loads a cluster with `quire bench`, and returns its figures."""
import json
import random
import statistics
import subprocess
import sys
import time

from failover.cluster import until
from placement.observer import Sampler, unevenness

HOT_PARTITIONS = 300
PARTITIONS_PER_TENANT = 5
HOT_TENANTS = HOT_PARTITIONS // PARTITIONS_PER_TENANT
SET_UP_SECONDS = 45


class Load:
    """One run of `quire bench`, which begins at a known moment."""

    def __init__(self, options, bootstrap, seconds, *arguments, rate=None):
        self.start = int(time.time()) + SET_UP_SECONDS
        self.end = self.start + seconds
        self.process = subprocess.Popen(
            [options.quire, "bench", "--bootstrap", bootstrap, "--partitions", str(options.partitions), "--zipf", "0.3",
             "--rate", str(rate or options.rate), "--warmup", "0s", "--duration", f"{seconds}s", "--json",
             "--start-at", str(self.start), *arguments, *options.bench], stdout=subprocess.PIPE, text=True)

    def finish(self):
        text, _ = self.process.communicate()
        if not text:
            raise SystemExit("placement: the load couldn't run")
        report = json.loads(text)
        report.pop("timeline", None)
        return {"verified": self.process.returncode == 0, "report": report}


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def mean_leaders(tenants):
    return round(statistics.mean(tenant["leaders"] for tenant in tenants), 3) if tenants else None


def standard_topics(options):
    hot = [f"hot{number}.bench" for number in range(HOT_TENANTS)]
    quiet = [f"quiet{number}.bench" for number in range(HOT_TENANTS, options.partitions // PARTITIONS_PER_TENANT)]
    return hot, quiet


def clump(options, bootstrap, observer, _grow):
    """All the hot partitions start in ten random quiet journals."""
    retention = ["--hot-retention", "168h"] if options.history else []
    earlier = Load(options, bootstrap, options.history or 1, *retention, rate=None if options.history else 100).finish()
    time.sleep(30 if options.history else 0)
    hot, quiet = standard_topics(options)
    crowded = random.sample(observer.journals("QUIET"), 10)
    for number, topic in enumerate(hot):
        observer.get(f"/api/topic/move?name={topic}&journal={crowded[number % 10]['id']}", "POST")
    epochs = observer.epochs_of_bystanders()
    retained = sum(journal["retainedBytes"] or 0 for journal in observer.survey()["journals"])

    load = Load(options, bootstrap, 75, *retention, "--seed", "2")
    with Sampler(observer.addresses()) as sampler:
        sleep_until(load.start)
        until("the hot partitions to leave", every=0.2,
              condition=lambda: sum(journal["partitions"] for journal in observer.journals("HOT")) >= HOT_PARTITIONS)
        left = time.time() - load.start
        outcome = load.finish()
    sleep_until(load.end + options.settle)
    others = observer.tenants(quiet)
    after = observer.epochs_of_bystanders()
    return {
        "secondsUntilAllHadLeft": round(left, 1),
        "busiestSent": sampler.busiest("sent", load.start + 60, load.end),
        "busiestWritten": sampler.busiest("written", load.start + 60, load.end),
        "bytesRetainedBefore": retained,
        "bytesCopied": sampler.total("copied"),
        "bystanderJournalsThatChangedLeader": sum(after[journal] != epoch for journal, epoch in epochs.items()),
        "bystanderTenantsThatMoved": sum(tenant["moves"] > 0 for tenant in others),
        "leadersOfTenantsNeverHot": mean_leaders(others),
        "leadersOfTenantsOnceHot": mean_leaders(observer.tenants(hot)),
        **outcome,
        "verified": outcome["verified"] and earlier["verified"],
    }


def churn(options, bootstrap, observer, _grow):
    """Other tenants become the hot set every 30 s."""
    crowd = ["--hot-crowd", str(options.crowd)] if options.crowd else []
    load = Load(options, bootstrap, options.seconds, "--hot-period", "30s", "--quiet-retention", options.retention, *crowd)
    sleep_until(load.start)
    epochs = observer.epochs_of_bystanders()
    topics = [f"tenant{number}.bench" for number in range(options.partitions // PARTITIONS_PER_TENANT)]
    with Sampler(observer.addresses()) as sampler:
        outcome = load.finish()
    sleep_until(load.end + options.settle)
    tenants = observer.tenants(topics)
    after = observer.epochs_of_bystanders()
    once_hot = [tenant for tenant in tenants if tenant["moves"]]
    return {
        "busiestSentEachSecond": sampler.busiest_each_second("sent", load.start, load.end),
        "busiestWrittenEachSecond": sampler.busiest_each_second("written", load.start, load.end),
        "bytesCopied": sampler.total("copied"),
        # Had nothing expired, each move would have left a piece.
        "mostPiecesEver": max(tenant["moves"] for tenant in tenants) + 1,
        "tenantsThatMoved": len(once_hot),
        "bystanderJournalsThatChangedLeader": sum(after[journal] != epoch for journal, epoch in epochs.items()),
        "leadersOfTenantsOnceHot": mean_leaders(once_hot),
        **outcome,
    }


def growth(options, bootstrap, observer, grow):
    """Three nodes get all the partitions, and then the others join."""
    load = Load(options, bootstrap, options.settle + 180)
    sleep_until(load.start + 30)
    print(f"placement: waiting for {options.nodes} nodes", file=sys.stderr)
    grow()
    until("the new nodes", lambda: len(observer.addresses()) == options.nodes, seconds=140, every=1)
    grown = time.time()
    with Sampler(observer.addresses()) as sampler:
        for seconds in range(0, options.settle, 30):
            sleep_until(grown + seconds)
            print(f"placement: at {seconds} s, led {unevenness(observer.led_partitions()):.2f}", file=sys.stderr)
        sleep_until(grown + options.settle)
        led = unevenness(observer.led_partitions())
    outcome = load.finish()
    last = (grown + options.settle - 30, grown + options.settle)
    return {
        "busiestLedPartitions": round(led, 3),
        "busiestSent": sampler.busiest("sent", *last),
        "busiestWritten": sampler.busiest("written", *last),
        "bytesCopied": sampler.total("copied"),
        "leadersOfTenantsNeverHot": mean_leaders(observer.tenants(standard_topics(options)[1])),
        **outcome,
    }


SCENARIOS = {"clump": clump, "churn": churn, "growth": growth}
