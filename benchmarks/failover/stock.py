"""Java's, librdkafka's and kafkajs's producers, with their default settings. bin/install-clients fetches the last two."""
import itertools
import json
import os
import subprocess
import time
from contextlib import contextmanager

from .bystander import journals_of_topic
from .deployment import ROOT, TEST_RESOURCES

MESSAGES_A_SECOND = 50
CONNECTING_SECONDS = 5
NAMES = (f"stock{number}.events" for number in itertools.count())


def new_topic(cluster):
    """Returns its name, and the journal of its one partition."""
    name = next(NAMES)
    return name, journals_of_topic(cluster, name, 1)[0]


@contextmanager
def producers(cluster, topic, figures):
    """Afterwards, adds each one's longest wait to the figures."""
    java = subprocess.check_output(["bash", "-c", '. bin/find-jdk; echo -n "$JAVA_HOME/bin/java"'], cwd=ROOT, text=True)
    jars = [jar for name in ("kafka-clients", "slf4j-api") for jar in (ROOT / "dist/quire/lib").glob(name + "-*.jar")]
    commands = {"Java": [java, "-XX:TieredStopAtLevel=1", "-Dslf4j.internal.verbosity=ERROR", "-cp", ":".join(map(str, jars)),
                         ROOT / "benchmarks/failover/PacedProducer.java"],
                "librdkafka": ["/usr/bin/python3", TEST_RESOURCES / "paced-producer.py"],
                "kafkajs": ["node", TEST_RESOURCES / "paced-producer.js"]}
    running = {name: subprocess.Popen([*command, cluster.client_bootstrap(), topic], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                      text=True, env=os.environ | {"NODE_PATH": str(ROOT / ".tools/node_modules")})
               for name, command in commands.items()}
    try:
        for process in running.values():
            print(MESSAGES_A_SECOND, file=process.stdin, flush=True)
        time.sleep(CONNECTING_SECONDS)
        yield
        reports = {name: json.loads(process.communicate(timeout=90)[0]) for name, process in running.items()}
        figures |= {f"{name}'s stall, ms": report["longestWaitMillis"] for name, report in reports.items()}
        figures["their failed sends"] = sum(len(report["failed"]) for report in reports.values())
    finally:
        for process in running.values():
            process.kill()
