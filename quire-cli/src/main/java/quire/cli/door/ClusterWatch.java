package quire.cli.door;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.http.ApiException;
import quire.http.client.ApiClient;
import quire.http.client.HttpAccess;
import quire.http.report.DoorReport;
import quire.model.metadata.Address;

/** Follows the cluster's nodes and their IP addresses. While nodes or names don't answer, it keeps what it last knew. */
final class ClusterWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterWatch.class);

    /** Several, since the node that fails may be one that is being asked. */
    private static final int WATCHERS = 3;

    private static final Duration TIMEOUT = DoorReport.LONGEST_WAIT.plusSeconds(3);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);

    private final List<Address> seeds;
    private final Supplier<HttpAccess> files;
    private volatile HttpAccess access;
    private final Map<String, String> ipByHost = new ConcurrentHashMap<>();
    private volatile DoorReport latest;

    /** @param files reads the login and the trust store, which is done again after each failure */
    ClusterWatch(List<Address> seeds, Supplier<HttpAccess> files, DoorReport first) {
        this.seeds = seeds;
        this.files = files;
        access = files.get();
        latest = first;
    }

    void start() {
        resolve(latest);
        for (int i = 0; i < WATCHERS; i++) {
            int watcher = i;
            Thread.ofPlatform().daemon().name("watch-" + i).start(() -> watch(watcher));
        }
    }

    DoorReport latest() {
        return latest;
    }

    /** With IP addresses for names. One whose name has never resolved is left out. */
    List<DoorReport.Node> resolvedNodes() {
        return latest.nodes().stream()
                .flatMap(node -> Optional.ofNullable(ipByHost.get(node.host()))
                        .map(ip -> new DoorReport.Node(node.id(), ip, node.port(), node.rack(), node.fenced()))
                        .stream())
                .toList();
    }

    boolean serves(DoorReport.Node node) {
        return new ApiClient(node.address(), PROBE_TIMEOUT, access).isServing();
    }

    private void watch(int watcher) {
        String known = "";
        for (long failures = 0; ; ) {
            Address asked = whomToAsk(latest.nodes(), seeds, watcher, failures);
            try {
                DoorReport report = new ApiClient(latest.clusterId(), null, asked, TIMEOUT, access).door(known);
                known = report.digest();
                latest = report;
                failures = 0;
            } catch (IOException | ApiException e) {
                if (failures++ == 0) {
                    LOG.warn("{} doesn't say which nodes there are, so another is asked: {}", asked, e.getMessage());
                }
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
                access = files.get();
            }
            resolve(latest);
        }
    }

    /** Watchers begin in different racks and hosts, or the loss of one could leave them all waiting for an answer. */
    static Address whomToAsk(List<DoorReport.Node> nodes, List<Address> seeds, int watcher, long failures) {
        var candidates = new ArrayList<Address>();
        nodes.stream()
                .filter(node -> !node.fenced())
                .sorted(Comparator.comparing(DoorReport.Node::rack).thenComparing(DoorReport.Node::host))
                .forEach(node -> candidates.add(node.address()));
        long place = (long) watcher * candidates.size() / WATCHERS + failures;
        candidates.addAll(seeds);
        return candidates.get((int) (place % candidates.size()));
    }

    private void resolve(DoorReport report) {
        for (DoorReport.Node node : report.nodes()) {
            try {
                List<String> found = Arrays.stream(InetAddress.getAllByName(node.host()))
                        .map(InetAddress::getHostAddress)
                        .toList();
                // A name with several addresses may give them in any order.
                ipByHost.merge(node.host(), found.getFirst(), (old, first) -> found.contains(old) ? old : first);
            } catch (UnknownHostException e) {
                LOG.debug("The name of node {} doesn't resolve: {}", node.id(), e.getMessage());
            }
        }
    }
}
