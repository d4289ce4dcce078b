"""What can be seen of placement from outside, through the nodes' HTTP ports."""
import json
import statistics
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from failover.cluster import HTTP, until

SERIES = {
    "sent": ('quire_client_bytes_total{direction="out"}', "quire_peer_sent_bytes_total"),
    "written": ('quire_disk_written_bytes_total{purpose="log"}',),
    "copied": ("quire_copied_bytes_total",),
}


def ask(address, path, method="GET"):
    """The body of the answer, or None if there is no good one."""
    host, port = address.rsplit(":", 1)
    request = urllib.request.Request(f"http://{host}:{int(port) + 3}{path}", method=method,
                                     headers={"Content-Type": "application/json"})
    try:
        with HTTP.open(request, timeout=20) as answer:
            return answer.read()
    except OSError:
        return None


class Observer:
    def __init__(self, bootstrap):
        self.address = bootstrap.split(",")[0]

    def get(self, path, method="GET", address=None):
        return json.loads(until(path, lambda: ask(address or self.address, path, method), every=0.5))

    def survey(self):
        return self.get("/api/cluster")

    def journals(self, *kinds):
        return [journal for journal in self.survey()["journals"] if journal["kind"].upper() in kinds]

    def addresses(self):
        return [node["address"] for node in self.survey()["nodes"]]

    def epochs_of_bystanders(self):
        return {journal["id"]: journal["epoch"] for journal in self.journals("QUIET", "GROUPS")}

    def led_partitions(self):
        survey = self.survey()
        led = Counter({node["id"]: 0 for node in survey["nodes"]})
        for journal in survey["journals"]:
            led[journal["leader"]] += journal["partitions"]
        return list(led.values())

    def tenants(self, topics):
        """For each topic: how many nodes lead it, and the most moves and pieces that any of its partitions has."""
        survey = self.survey()
        leaders = {journal["id"]: journal["leader"] for journal in survey["journals"]}
        addresses = [node["address"] for node in survey["nodes"]]

        def describe(numbered):
            number, topic = numbered
            partitions = self.get(f"/api/topic/pieces?name={topic}", address=addresses[number % len(addresses)])["partitions"]
            return {"leaders": len({leaders[partition["journal"]] for partition in partitions}),
                    "moves": max(partition["moves"] for partition in partitions),
                    "pieces": max(len(partition["pieces"]) for partition in partitions)}

        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(describe, enumerate(topics)))


class Sampler:
    """Reads every node's counters once a second, for as long as it is open."""

    def __init__(self, addresses):
        self.addresses = addresses
        self.samples = []
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.thread.join()

    def run(self):
        with ThreadPoolExecutor(len(self.addresses)) as pool:
            while not self.stopping.wait(1 - time.time() % 1):
                sample = list(pool.map(counters_of, self.addresses))
                if all(sample):
                    self.samples.append(sample)

    def between(self, start, end):
        return [sample for sample in self.samples if start <= sample[0]["time"] <= end]

    def busiest(self, series, start, end):
        """The busiest node's rate divided by the mean, over the whole stretch."""
        samples = self.between(start, end)
        return round(unevenness(rates(series, samples[0], samples[-1])), 3)

    def busiest_each_second(self, series, start, end):
        samples = self.between(start, end)
        return round(statistics.mean(unevenness(rates(series, *pair)) for pair in zip(samples, samples[1:])), 3)

    def total(self, series):
        return sum(last[series] - first[series] for first, last in zip(self.samples[0], self.samples[-1]))


def counters_of(address):
    if not (text := ask(address, "/metrics")):
        return None
    values = dict(line.rsplit(" ", 1) for line in text.decode().splitlines() if line and not line.startswith("#"))
    return {"time": time.time(), **{name: sum(float(values[key]) for key in keys) for name, keys in SERIES.items()}}


def rates(series, earlier, later):
    return [(last[series] - first[series]) / (last["time"] - first["time"]) for first, last in zip(earlier, later)]


def unevenness(values):
    return max(values) / statistics.mean(values) if any(values) else 1
