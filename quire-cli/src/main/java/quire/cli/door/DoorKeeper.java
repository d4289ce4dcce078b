package quire.cli.door;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quire.http.report.DoorReport;

/**
 * Keeps HAProxy in step with the cluster. A change of nodes reloads it, and the former worker keeps its clients. That worker
 * checks no node any more, so the present one's verdicts are carried out on it from here.
 */
final class DoorKeeper {
    /** A former worker may have been making a connection while its others were reset. */
    private static final int STEPS_BETWEEN_SWEEPS = 30;

    private final Reloader reloader;
    private final ClusterWatch cluster;
    private final Haproxy haproxy;
    private Verdicts carriedOut = new Verdicts(Set.of(), Set.of(), List.of());
    private int stepsToSweep;

    /** @param down and {@code fenced} hold the names of nodes' sections */
    private record Verdicts(Set<String> down, Set<String> fenced, List<String> formerWorkers) {
        boolean ends(String section, String server) {
            if (server.equals(HaproxyConfig.OWN)) {
                return down.contains(section);
            }
            // A new worker takes every node to be up until it has checked.
            boolean ownerIsBack = !down.contains(section) && !fenced.contains(section);
            return down.contains(server) || ownerIsBack;
        }
    }

    /** @param text what HAProxy was started with */
    DoorKeeper(HaproxyConfig config, ClusterWatch cluster, Haproxy haproxy, String text) {
        this.reloader = new Reloader(config, haproxy, text);
        this.cluster = cluster;
        this.haproxy = haproxy;
    }

    /** If it fails, as it may during a reload, the next one makes up for that. */
    void step() throws IOException {
        Set<String> down = haproxy.downNodes();
        List<DoorReport.Node> fenced = cluster.latest().nodes().stream()
                .filter(DoorReport.Node::fenced)
                .toList();
        if (takeOutSilent(fenced.stream()
                .filter(node -> !down.contains(HaproxyConfig.nameOf(node.id())))
                .toList())) {
            down.addAll(haproxy.downNodes());
        }
        carryOut(new Verdicts(
                down,
                fenced.stream().map(node -> HaproxyConfig.nameOf(node.id())).collect(Collectors.toSet()),
                haproxy.formerWorkers()));
        reloader.step(cluster.resolvedNodes());
    }

    /** The controller is quicker than the checks. A node that still serves is spared, in case the news is old. */
    private boolean takeOutSilent(List<DoorReport.Node> suspects) throws IOException {
        List<CompletableFuture<Boolean>> serving = suspects.stream()
                .map(node -> CompletableFuture.supplyAsync(() -> cluster.serves(node), Thread::startVirtualThread))
                .toList();
        boolean any = false;
        for (int i = 0; i < suspects.size(); i++) {
            if (!serving.get(i).join()) {
                haproxy.takeOut(suspects.get(i).id());
                any = true;
            }
        }
        return any;
    }

    private void carryOut(Verdicts verdicts) throws IOException {
        boolean hasChanged = !verdicts.equals(carriedOut);
        if (hasChanged || stepsToSweep == 1) {
            for (String worker : verdicts.formerWorkers) {
                haproxy.resetConnections(worker, verdicts::ends);
            }
        }
        carriedOut = verdicts;
        stepsToSweep = hasChanged ? STEPS_BETWEEN_SWEEPS : Math.max(0, stepsToSweep - 1);
    }
}
