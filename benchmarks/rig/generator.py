"""`quire bench` on cores of its own."""

import json
import os
import subprocess
import sys

from .nodes import listed, pinned


def without_repeats(words):
    """`quire bench` refuses an option that is given twice, so only the last of each is kept."""
    options, name = {}, None
    for word in map(str, words):
        if word.startswith("--"):
            name = word.partition("=")[0]
            options[name] = []
        options[name].append(word)
    return [word for option in options.values() for word in option]


class Generator:
    def __init__(self, options, cluster, cores, name, arguments, heap="2g", flags=""):
        self.file = cluster.folder / f"{name}.json"
        words = ["--bootstrap", cluster.bootstrap, *cluster.login(), "--broker-pids", listed(cluster.pids())]
        words += ["--threads", max(1, len(cores) - 1), "--json", self.file, *arguments, *options.bench]
        self.process = subprocess.Popen(
            [*pinned(cores), options.generator, "bench", *without_repeats(words)],
            stdout=sys.stderr,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"JAVA_OPTS": f"-Xms{heap} -Xmx{heap} {flags}"},
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def lines(self):
        """Its progress, which is also passed on to stderr."""
        while line := self.process.stderr.readline():
            print(line, end="", file=sys.stderr, flush=True)
            yield line

    def report(self):
        """Waits for the end. Returns its report with `verified` added, or None if it couldn't run."""
        for _ in self.lines():
            pass
        verified = self.process.wait() == 0
        return json.loads(self.file.read_text()) | {"verified": verified} if self.file.exists() else None


def delays(trial, kind, delay):
    return [round(trial[kind][delay][percentile], 2) for percentile in ("p50", "p99")]
