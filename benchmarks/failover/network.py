"""Cuts, made in a network namespace of this run's own, where each node has its own loopback address."""
import os
import subprocess
import sys

from .deployment import DOOR_SOURCE

INSIDE = "QUIRE_FAILOVER_NAMESPACE"
EVERY_NODE = "127.0.1.0/24"
CLIENTS = "127.0.0.1"


def enter_namespace():
    """Starts this program again inside one, which needs root. The kernel removes it, with its rules, afterwards."""
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "yes"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cut(rules):
    """Drops packets as they arrive, so that the sender learns nothing."""
    if INSIDE not in os.environ:
        raise SystemExit("failover: refusing to change the machine's own network")
    nft("add table ip cuts", "add chain ip cuts in { type filter hook input priority 0; }",
        *(f"add rule ip cuts in {rule} drop" for rule in rules))


def heal():
    nft("delete table ip cuts")


def nft(*commands):
    subprocess.run(["nft", "; ".join(commands)], check=True)


def one_way(source, destination):
    return [f"ip saddr {source} ip daddr {destination}"]


def both_ways(one, other):
    return one_way(one, other) + one_way(other, one)


def from_clients(host, port):
    """The HTTP port still answers all but the front door, so that the node can be watched."""
    return [f"ip saddr {CLIENTS} ip daddr {host} tcp dport {port}", f"ip saddr {host} tcp sport {port}",
            *both_ways(host, DOOR_SOURCE)]
