package quire.cli.door;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.http.report.DoorReport.Node;
import quire.model.metadata.Address;

/**
 * HAProxy's configuration as a front door.
 *
 * @param base node N is behind this port plus N
 * @param source the address from which it connects to the nodes; null to let the system choose
 * @param perAddress how many connections one address may hold. It may have half as many to one node.
 */
public record HaproxyConfig(Address base, @Nullable String source, boolean tls, int perAddress) {
    public static final int DEFAULT_PER_ADDRESS = 4000;

    /** In each node's section, the server that is the node itself. */
    static final String OWN = "own";

    private static final int STAND_INS = 2;

    /** Names both a node's section, and the node where it stands in for another. */
    static String nameOf(int id) {
        return "node" + id;
    }

    Address addressOf(Node node) {
        return new Address(base.host(), base.port() + node.id());
    }

    /** For an HAProxy that {@link DoorKeeper} doesn't look after. deploy/haproxy.cfg is this, for three nodes. */
    public String standaloneText(List<Node> nodes) {
        return """
                global
                  user haproxy
                  group haproxy
                  # After a reload the old process checks no node, so it must not keep its clients.
                  hard-stop-after 1s

                """ + text(nodes);
    }

    public String text(List<Node> nodes) {
        var text = new StringBuilder("""
                defaults
                  mode tcp
                %s  # Longer than a node lets a connection idle, or a queue's worker hold a lock.
                  timeout client 13h
                  timeout server 13h
                  # A client that a node has hung up on must not keep its place here.
                  timeout client-fin 5s
                  # A node is down once two checks in a row have failed, or gone unanswered for 1.5 s. That is twice
                  # failure.silence.ms, so a node that is only slow keeps its clients for as long as its journals.
                  option httpchk GET /health/serving
                  timeout connect 1500ms
                  timeout check 1500ms
                  default-server inter 1500ms fastinter 100ms downinter 500ms fall 2 rise 2
                  # A name that doesn't resolve fails a reload, and the running process goes on.
                  default-server on-marked-down shutdown-sessions send-proxy-v2 init-addr libc

                # What each address holds on all ports together, so that more nodes give it no more of the door.
                backend addresses
                  stick-table type ipv6 size 100k expire 1m store conn_cur
                """.formatted(source == null ? "" : "  source " + source + "\n"));
        for (Node node : nodes) {
            text.append("""

                    listen %1$s
                      bind %2$s
                      stick-table type ipv6 size 100k expire 1m store conn_cur,conn_rate(10s)
                      # Before it is counted, or clients that keep trying would keep their address out for good.
                      tcp-request connection reject if { src,ipmask(32,64),table_conn_rate(%1$s) ge %3$d }
                      tcp-request connection track-sc0 src,ipmask(32,64)
                      tcp-request connection track-sc1 src,ipmask(32,64) table addresses
                      tcp-request connection reject if { sc0_conn_cur gt %3$d } || { sc1_conn_cur gt %4$d }
                      server %5$s %6$s check port %7$d%8$s on-marked-up shutdown-backup-sessions
                    """.formatted(
                            nameOf(node.id()),
                            addressOf(node),
                            perAddress / 2,
                            perAddress,
                            OWN,
                            node.address(),
                            node.address().httpPort(),
                            tls ? " check-ssl verify none" : ""));
            for (Node other : standInsFor(node, nodes)) {
                text.append("  server %1$s %2$s backup track %1$s/%3$s\n"
                        .formatted(nameOf(other.id()), other.address(), OWN));
            }
        }
        return text.toString();
    }

    /** The next nodes in order, each in a further rack if there is one, or else on a further host. */
    private static List<Node> standInsFor(Node node, List<Node> nodes) {
        var candidates = new ArrayList<>(nodes);
        Collections.rotate(candidates, -nodes.indexOf(node));
        candidates.removeFirst();
        var racks = new HashSet<>(List.of(node.rack()));
        var hosts = new HashSet<>(List.of(node.host()));
        var chosen = new ArrayList<Node>();
        while (chosen.size() < STAND_INS && !candidates.isEmpty()) {
            Node next = candidates.stream()
                    .filter(each -> !racks.contains(each.rack()))
                    .findFirst()
                    .or(() -> candidates.stream()
                            .filter(each -> !hosts.contains(each.host()))
                            .findFirst())
                    .orElse(candidates.getFirst());
            candidates.remove(next);
            racks.add(next.rack());
            hosts.add(next.host());
            chosen.add(next);
        }
        return chosen;
    }
}
