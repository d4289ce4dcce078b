package quire.cli.door;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.http.report.DoorReport;
import quire.model.metadata.Address;

/**
 * Reloads HAProxy until it serves the cluster's nodes. A node whose port can't be had is left out meanwhile, since it would fail the
 * reload for all, and HAProxy stops accepting on its other ports while it tries to get one.
 */
final class Reloader {
    private static final Logger LOG = LoggerFactory.getLogger(Reloader.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(10);

    private final HaproxyConfig config;
    private final Haproxy haproxy;
    private String requested;
    private boolean isLoaded = true;
    private long requestedNanos;
    private List<String> reported = List.of();

    /** @param text what HAProxy was started with */
    Reloader(HaproxyConfig config, Haproxy haproxy, String text) {
        this.config = config;
        this.haproxy = haproxy;
        this.requested = text;
    }

    void step(List<DoorReport.Node> nodes) throws IOException {
        isLoaded = isLoaded || haproxy.runs(requested);
        if (isLoaded
                ? config.text(nodes).equals(requested)
                : System.nanoTime() - requestedNanos < RETRY_PAUSE.toNanos()) {
            return;
        }
        List<DoorReport.Node> possible = withPorts(nodes, haproxy.servedNodes());
        String wanted = config.text(possible);
        if (!isLoaded || !wanted.equals(requested)) {
            LOG.info(
                    "Reloading {}for the nodes {}",
                    isLoaded ? "" : "again ",
                    possible.stream().map(DoorReport.Node::id).toList());
            requested = wanted;
            isLoaded = false;
            requestedNanos = System.nanoTime();
            haproxy.reload(wanted);
        }
    }

    private List<DoorReport.Node> withPorts(List<DoorReport.Node> nodes, Set<String> served) {
        List<DoorReport.Node> possible = new ArrayList<>();
        List<String> obstacles = new ArrayList<>();
        for (DoorReport.Node node : nodes) {
            if (served.contains(HaproxyConfig.nameOf(node.id()))) {
                possible.add(node);
            } else {
                obstacleTo(node, config).ifPresentOrElse(obstacles::add, () -> possible.add(node));
            }
        }
        obstacles.stream()
                .filter(each -> !reported.contains(each))
                .forEach(each -> LOG.warn("The door {}. It keeps trying", each));
        reported = obstacles;
        return possible;
    }

    /** HAProxy itself would share a port with another HAProxy, without a word. */
    static Optional<String> obstacleTo(DoorReport.Node node, HaproxyConfig config) {
        Address address = config.addressOf(node);
        try (var probe = new ServerSocket()) {
            probe.bind(new InetSocketAddress(address.host().replace("*", "0.0.0.0"), address.port()));
            return Optional.empty();
        } catch (IOException | IllegalArgumentException e) {
            return Optional.of("can't listen on %s for node %d: %s".formatted(address, node.id(), e.getMessage()));
        }
    }
}
