"""Three nodes of Quire or of Kafka on the same cores, and a Java program with Kafka's client to measure them."""

import json
import os
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from rig import nodes

KAFKA = nodes.ROOT / "benchmarks/kafka/cluster"
HEAP = "-Xms2g -Xmx2g -XX:+AlwaysPreTouch"
FLUSH_MICROS = 250


@contextmanager
def quire(options, cores):
    each = max(2, len(cores) // 3)
    with nodes.PinnedCluster(options, [cores] * 3, f"-XX:ActiveProcessorCount={each} {HEAP}", flush_micros=FLUSH_MICROS) as cluster:
        yield cluster.bootstrap, cluster.pids()


@contextmanager
def kafka(options, cores, settings=(), flushes=False):
    with tempfile.TemporaryDirectory(prefix="kafka-", dir=options.data) as folder, tempfile.TemporaryDirectory(prefix="rig-") as tools:
        environment = {"KAFKA_OPTS": HEAP, "KAFKA_SETTINGS": "\n".join([*settings, *["log.flush.interval.messages=1"] * flushes])}
        if flushes and nodes.is_in_memory(folder):
            environment["LD_PRELOAD"] = nodes.slow_flush(tools, FLUSH_MICROS, "fsync")
        try:
            start = [*nodes.pinned(cores), KAFKA, "up", "3", folder, str(options.port)]
            subprocess.run(start, env=os.environ | environment, stdout=subprocess.DEVNULL, check=True)
            bootstrap = ",".join(f"127.0.0.1:{options.port + 2 * node}" for node in range(3))
            yield bootstrap, [int(file.read_text()) for file in sorted(Path(folder).glob("node*/pid"))]
        finally:
            subprocess.run([KAFKA, "down", folder], check=True)


def run_client(source, properties):
    """Returns the JSON that it prints."""
    jars = subprocess.check_output([KAFKA, "jars"], text=True).strip()
    flags = ["-Xms3g", "-Xmx3g", "-XX:+AlwaysPreTouch", "-XX:+UseParallelGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
    flags += [f"-D{key}={value}" for key, value in properties.items()]
    return json.loads(subprocess.check_output([*nodes.JAVA, *flags, "-cp", f"{jars}/*", source]))
