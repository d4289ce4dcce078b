"""The events. Each yields the figures of one trial after another, and leaves the cluster whole."""
import json
import re
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from . import network, stock
from .bystander import Bystander, journals_of_topic
from .cluster import until

SICK_SECONDS = 25
FROZEN_SECONDS = 10
ZONE_SECONDS = 60
QUIET_LIMIT_MS = 50


def millis_since(moment):
    return round(1000 * (time.monotonic() - moment))


def report_in(survey, node):
    return next(row for row in survey["nodes"] if row["id"] == node)["report"]


def counters(survey, node):
    return report_in(survey, node)["engine"]["counters"]


def held_by(survey, node):
    return [journal for journal in survey["journals"] if node in journal["replicas"]]


def placement(journal):
    """A journal's row, without the measurements that change all the time."""
    return {key: value for key, value in journal.items() if key not in ("bytesPerSecond", "retainedBytes")}


def moves(before, after):
    return sum(new["epoch"] - old["epoch"] for old, new in zip(before["journals"], after["journals"]))


def victims(cluster, options, controller):
    """Yields a survey and a node to hit: the controllers' leader, or else each other node that leads, in turn."""
    turn = 0
    for _ in range(options.trials):
        survey = until("a controller", lambda: (found := cluster.survey())["controller"] and found)
        others = [row["id"] for row in survey["nodes"] if row["id"] != survey["controller"] and row["leads"]]
        turn = next((node for node in others if node > turn), others[0])
        yield survey, survey["controller"] if controller else turn


def await_commits(cluster, survey, victim, answers=False):
    """Returns once every journal of the victim has committed again, or has a leader with nothing to commit, as
    empty hot journals do. If the victim still answers, it may be their leader."""
    def leaders(journals):
        peers = {node for journal in journals for node in journal["replicas"]} - (set() if answers else {victim})
        with ThreadPoolExecutor(8) as pool:
            reports = zip(peers, pool.map(cluster.report, peers))
        return [(node, row) for node, report in reports for row in report["engine"]["replicas"]
                if row["role"].upper() == "LEADER" and row["journal"] in waiting]

    waiting = {journal["id"]: journal for journal in held_by(survey, victim) if victim in journal["inSync"]}
    unwritten = {journal["id"] for journal in waiting.values() if journal.get("bytesPerSecond") == 0}
    time.sleep(0.3)
    stuck_at = dict.fromkeys(waiting, 0)
    for _, row in leaders(waiting.values()):
        stuck_at[row["journal"]] = max(stuck_at[row["journal"]], row["committedEnd"])

    def all_resumed():
        for node, row in leaders(waiting.values()):
            # A victim that clients can't reach has nothing to commit either.
            idle = row["committedEnd"] == row["end"] and (node != victim or row["journal"] in unwritten)
            if idle or row["committedEnd"] > stuck_at[row["journal"]]:
                waiting.pop(row["journal"], None)
        return not waiting

    until(f"the journals of node {victim} to commit", all_resumed)


def await_rejoined(cluster, load, node, homecoming_seconds=3):
    """Ready, with every journal back at its first replica, or else still coming back during the next trial."""
    cluster.await_ready(node)
    deadline = time.monotonic() + homecoming_seconds
    until("its share", lambda: time.monotonic() > deadline or all(
        journal["leader"] == journal["replicas"][0] for journal in cluster.survey()["journals"]), every=1)
    load.await_caught_up()


def restart(cluster, load, victim):
    def replicating():
        report = cluster.report(victim)
        return report and report["engine"]["counters"]["replicationMessages"] and report

    began = time.monotonic()
    cluster.start(victim)
    replicating_ms = until(f"node {victim} to replicate", replicating)["uptimeMillis"]
    cluster.await_ready(victim)
    ready = cluster.report(victim)
    # Long enough that the counters of one kill and return don't run into the next.
    await_rejoined(cluster, load, victim, homecoming_seconds=12)
    return {"start to replicating, ms": replicating_ms,
            "start to in sync, ms": ready["uptimeMillis"],
            "stall while it returns, ms": load.stall_ms(began),
            "metadata that it pulls, bytes": ready["engine"]["counters"]["metadataBytes"]}


def failover_times(cluster, survey, victim, time_of_day):
    """The cluster's own part of the stall, from the nodes' logs."""
    def first(pattern):
        return cluster.logged_after(time_of_day, pattern, cluster.nodes())[0]

    led = [journal["id"] for journal in survey["journals"] if journal["leader"] == victim]
    loaded = [ms for id in led
              for ms in cluster.logged_after(time_of_day, f"Loaded the groups of journal {id}:", cluster.nodes())[:1]]
    return {"until it is known to be down, ms": first(f"Node {victim} is down"),
            "until new leaders serve, ms": max((first(f"Took over journal {id} ") for id in led), default=0),
            **({"until its groups are loaded, ms": max(loaded)} if loaded else {})}


def kill(cluster, load, options, controller=False):
    # Made first, so that its creation isn't counted among a trial's commits.
    journals_of_topic(cluster)
    for before, victim in victims(cluster, options, controller):
        witness = 1 if victim != 1 else 2
        bystander = Bystander(cluster, journals_of_topic(cluster), before, victim)
        began, time_of_day = time.monotonic(), time.time()
        cluster.signal(victim, signal.SIGKILL)
        await_commits(cluster, before, victim)
        load.await_caught_up(not_before=began + 1.5)
        figures = {"node": victim, "stall, ms": load.stall_ms(began)} | bystander.stop()
        down = cluster.survey(witness)
        returning = restart(cluster, load, victim)
        figures |= failover_times(cluster, before, victim, time_of_day) | returning
        after = cluster.survey(witness)

        def grew(counter, survey):
            return counters(survey, witness)[counter] - counters(before, witness)[counter]

        held = held_by(before, victim)
        yield figures | {
            "journals moved by the kill": moves(before, down),
            "commits for the kill": grew("metadataCommits", down),
            "other journals changed by the kill": sum(
                placement(old) != placement(new)
                for old, new in zip(before["journals"], down["journals"]) if old not in held),
            "journals moved in all": moves(before, after),
            "commits in all": grew("metadataCommits", after),
            "metadata to each other node, bytes": grew("metadataBytes", after)}


def pause(cluster, load, options, controller=False):
    for before, victim in victims(cluster, options, controller):
        began = time.monotonic()
        cluster.signal(victim, signal.SIGSTOP)
        await_commits(cluster, before, victim)
        figures = {"node": victim, "until its journals commit, ms": millis_since(began)}
        # So long that a client which gets over it only when the node wakes shows as a miss.
        time.sleep(max(0, began + options.request_timeout + 3.5 - time.monotonic()))
        cluster.signal(victim, signal.SIGCONT)
        time.sleep(1)
        await_rejoined(cluster, load, victim)
        yield figures | {"stall, ms": load.stall_ms(began)}


def pause_under_stock_clients(cluster, load, options):
    for _ in range(options.trials):
        topic, journal = stock.new_topic(cluster)
        victim = cluster.survey()["journals"][journal]["leader"]
        figures = {"node": victim}
        with stock.producers(cluster, topic, figures):
            began = time.monotonic()
            cluster.signal(victim, signal.SIGSTOP)
            time.sleep(FROZEN_SECONDS)
            cluster.signal(victim, signal.SIGCONT)
        await_rejoined(cluster, load, victim)
        yield figures | {"stall, ms": load.stall_ms(began)}


def zone_loss(cluster, load, options):
    """The active controller's zone goes silent. With two copies left, the next controller's restart stops its journals."""
    for _, first in victims(cluster, options, controller=True):
        lost = [node for node in cluster.nodes() if cluster.zone(node) == cluster.zone(first)]
        witness = next(node for node in cluster.nodes() if node not in lost)
        began = time.monotonic()
        for node in lost:
            cluster.signal(node, signal.SIGSTOP)
        time.sleep(ZONE_SECONDS)
        figures = {"node": first, "stall, ms": load.stall_ms(began)}
        second = until("a controller", lambda: cluster.survey(witness)["controller"])
        stopped = time.monotonic()
        cluster.stop(second, signal.SIGTERM)
        away_ms = millis_since(stopped)
        cluster.start(second)
        cluster.await_ready(second)
        load.await_caught_up()
        figures["stall from the controller's new start, ms"] = max(0, load.stall_ms(stopped) - away_ms)
        for node in lost:
            cluster.stop(node, signal.SIGKILL)
            cluster.start(node)
        for node in lost:
            cluster.await_ready(node)
        await_rejoined(cluster, load, first, homecoming_seconds=12)
        yield figures


def isolation(cluster, _, victim):
    host = cluster.host(victim)
    return network.both_ways(host, network.EVERY_NODE) + network.from_clients(host, cluster.port(victim))


def one_way_cut(cluster, _, victim):
    """Odd nodes hear no other, and even ones aren't heard. Clients still reach them."""
    ends = network.EVERY_NODE, cluster.host(victim)
    return network.one_way(*(ends if victim % 2 else reversed(ends)))


def two_node_cut(cluster, survey, victim):
    """From the follower with which it shares the most of the journals that it leads."""
    followers = [node for journal in survey["journals"] if journal["leader"] == victim
                 for node in journal["inSync"] if node != victim]
    return network.both_ways(cluster.host(victim), cluster.host(statistics.mode(followers)))


def cut(rules, controller=False):
    def event(cluster, load, options):
        for before, victim in victims(cluster, options, controller):
            network.cut(rules(cluster, before, victim))
            began = time.monotonic()
            await_commits(cluster, before, victim, answers=True)
            figures = {"node": victim, "until its journals commit, ms": millis_since(began)}
            time.sleep(max(0, began + options.request_timeout + 3.5 - time.monotonic()))
            network.heal()
            time.sleep(1)
            await_rejoined(cluster, load, victim)
            until("all replicas to be in sync", lambda: all(
                len(journal["inSync"]) >= 3 for journal in cluster.survey()["journals"]), every=0.5)
            yield figures | {"stall, ms": load.stall_ms(began)}
    return event


@contextmanager
def lossy_links(cluster, victim, options):
    rules = network.both_ways(cluster.host(victim), network.EVERY_NODE)
    network.cut(f"{rule} numgen random mod 100 < {options.loss}" for rule in rules)
    yield
    network.heal()


@contextmanager
def slow_disk(cluster, victim, options):
    cluster.flush_orders(victim).write_text(str(options.flush))
    yield
    cluster.flush_orders(victim).unlink()


def sickness(fault):
    def event(cluster, load, options):
        for before, victim in victims(cluster, options, controller=False):
            with fault(cluster, victim, options):
                began, time_of_day = time.monotonic(), time.time()
                time.sleep(SICK_SECONDS)
                late = [second.ended - began for second in load.since(began) if second.quiet_p99_ms >= QUIET_LIMIT_MS]
            demoted = cluster.logged_after(time_of_day, f"Node {victim} is demoted", cluster.nodes())
            await_rejoined(cluster, load, victim, homecoming_seconds=12)
            yield {"node": victim, "until the last second with a late quiet p99, s": round(max(late, default=0)),
                   "seconds with a late quiet p99": len(late), "stall, ms": load.stall_ms(began),
                   **({"until it is demoted, ms": demoted[0]} if demoted else {})}
    return event


def rolling_restarts(cluster, load, options):
    """One trial a node, with the active controller last. With two builds, each roll goes to the other."""
    for roll in range(options.rolls):
        cluster.release = options.next if options.next and roll % 2 == 0 else options.quire
        controller = cluster.survey()["controller"]
        order = sorted(cluster.nodes(), key=lambda node: node == controller)
        for node in order[-options.roll_nodes:]:
            subprocess.run([options.quire, "node", "safe-to-stop", str(node), "--wait", "--bootstrap", cluster.bootstrap],
                           check=True, capture_output=True)
            began = time.monotonic()
            cluster.stop(node, signal.SIGTERM)
            cluster.start(node)
            load.await_caught_up(not_before=time.monotonic() + 0.3)
            leaving_ms = load.stall_ms(began)
            cluster.await_ready(node)
            ready_ms = millis_since(began)
            await_rejoined(cluster, load, node, homecoming_seconds=3 if node == order[-1] else 0)
            yield {"node": node, "stall, ms": load.stall_ms(began), "stall as it leaves, ms": leaving_ms,
                   "stop to ready, ms": ready_ms}


def spread(cluster, label):
    """The most and least that a node holds, leads, is sent and stores, which takes twenty seconds to measure."""
    def logged(survey, node):
        return report_in(survey, node)["storage"]["logBytes"]

    def percents(values):
        return [round(100 * each / statistics.mean(values)) for each in values]

    before = cluster.survey()
    time.sleep(20)
    after = cluster.survey()
    rows = [row for row in after["nodes"] if row["duty"].upper() == "NORMAL"]
    sent = [counters(after, row["id"])["messages"] - counters(before, row["id"])["messages"] for row in rows]
    stored = [logged(after, row["id"]) - logged(before, row["id"]) for row in rows]
    shares = {"replicas": [row["holds"] for row in rows], "journals led": [row["leads"] for row in rows],
              "messages led, % of the mean": percents(sent),
              "bytes logged, % of the mean": percents(stored)}
    print(label, "by node", json.dumps(shares), file=sys.stderr, flush=True)
    return {f"{label}: {end.__name__} {name}": end(values) for name, values in shares.items() for end in (min, max)}


def await_settled(cluster):
    """Returns the survey, and the moment, after which no journal changed for a minute."""
    def settled():
        nonlocal survey, changed
        latest = cluster.survey()
        was, now = ([placement(journal) for journal in each["journals"]] for each in (survey, latest))
        if now != was or any(journal["leaving"] for journal in now):
            survey, changed = latest, time.monotonic()
        return time.monotonic() - changed > 60

    survey, changed = cluster.survey(), time.monotonic()
    until("the journals to settle", settled, seconds=900, every=1)
    return survey, changed


def resize(cluster, load, options):
    def figures(label, before, began):
        after, settled = await_settled(cluster)
        return {f"{label}: took, s": round(settled - began), f"{label}: stall, ms": load.stall_ms(began),
                f"{label}: new epochs": moves(before, after)} | spread(cluster, label)

    before, began = cluster.survey(), time.monotonic()
    cluster.grow(options.nodes)
    yield figures("growing", before, began)

    before, began = cluster.survey(), time.monotonic()
    for node in cluster.nodes()[3:]:
        until(f"node {node} to be decommissioned",
              lambda: cluster.ask(1, f"/api/duty?node={node}&duty=decommission", "POST"))
    until("the nodes to drain", lambda: not any(row["holds"] for row in cluster.survey()["nodes"][3:]),
          seconds=900, every=1)
    for node in cluster.nodes()[3:]:
        cluster.signal(node, signal.SIGTERM)
    until("the cluster to forget them", lambda: len(cluster.survey()["nodes"]) == 3, every=1)
    yield figures("shrinking", before, began)


def calm(cluster, load, options):
    """Nothing is done, so whatever fails over does so needlessly. Leaders that move otherwise were balanced."""
    def logged(pattern):
        return [len(re.findall(pattern, cluster.log(node))) for node in cluster.nodes()]

    def totals():
        survey = cluster.survey()
        return {"nodes taken for dead": max(logged(r"Node \d+ is down")),
                "demotions": max(logged(r"Node \d+ is demoted")),
                "changes of controller": sum(logged("now the active controller")),
                "in-sync changes": sum(
                    counters(survey, node)["inSyncChanges"] for node in cluster.nodes()),
                "leaders moved": sum(journal["epoch"] for journal in survey["journals"])}

    before, began, connections = totals(), time.monotonic(), cluster.door_sockets()
    hung_up = set()
    while time.monotonic() < began + options.watch:
        time.sleep(1)
        hung_up |= connections & cluster.closed_by_clients()
    yield {name: total - before[name] for name, total in totals().items()} | {
        "connections at the door": len(connections), "closed by their clients": len(hung_up),
        "ended otherwise": len(connections - hung_up - cluster.door_sockets()),
        "acknowledged a second": round(statistics.mean(second.acknowledged for second in load.since(began)))}


EVENTS = {
    "kill": kill,
    "kill-controller": lambda *context: kill(*context, controller=True),
    "pause": pause,
    "pause-controller": lambda *context: pause(*context, controller=True),
    "pause-stock": pause_under_stock_clients,
    "zone": zone_loss,
    "cut": cut(isolation),
    "cut-controller": cut(isolation, controller=True),
    "cut-one-way": cut(one_way_cut),
    "cut-two-nodes": cut(two_node_cut),
    "sick-disk": sickness(slow_disk),
    "sick-links": sickness(lossy_links),
    "rolling-restart": rolling_restarts,
    "resize": resize,
    "calm": calm,
}
