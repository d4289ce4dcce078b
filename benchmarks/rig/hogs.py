"""Takes a part of each of some cores, in bursts that nothing can interrupt, as a busy host or a virtual network does."""

import os
import random
import subprocess
import sys
import time
from contextlib import contextmanager

BURST_SECONDS = 300e-6


def require_permission():
    if subprocess.run(["chrt", "--fifo", "1", "true"], check=False).returncode:
        sys.exit("taking a part of each core needs real-time priority: run as root")


@contextmanager
def hogs(cores, part=1 / 3):
    command = ["chrt", "--fifo", "1", sys.executable, __file__, str(os.getpid()), str(part)]
    processes = [subprocess.Popen(["taskset", "-c", str(core), *command]) for core in cores]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def hog(parent, part):
    rest = BURST_SECONDS * (1 - part) / part
    while os.getppid() == parent:
        until = time.monotonic() + BURST_SECONDS
        while time.monotonic() < until:
            pass
        time.sleep(random.uniform(0.5 * rest, 1.5 * rest))


if __name__ == "__main__":
    hog(int(sys.argv[1]), float(sys.argv[2]))
