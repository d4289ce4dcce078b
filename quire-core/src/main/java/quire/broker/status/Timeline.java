package quire.broker.status;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.BrokerStatus.Event;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** The latest events that an operator should know of, in words. Each is logged too. */
public final class Timeline {
    private static final Logger LOG = LoggerFactory.getLogger(Timeline.class);
    private static final int EVENTS_KEPT = 100;
    private static final int MOVES_KEPT = 30;
    private static final int JOURNALS_NAMED = 4;

    private record Noted(long atNanos, String text, boolean own) {}

    private final ArrayDeque<Noted> events = new ArrayDeque<>();

    /** Apart, since moves go on all day, and must not push out the last failover. */
    private final ArrayDeque<Noted> moves = new ArrayDeque<>();

    /** One line for each node that came or went, and one for all the leaders that changed. */
    public void noteChanges(Topology before, Topology after, long nowNanos) {
        for (NodeInfo node : after.nodes().values()) {
            NodeInfo was = before.node(node.id());
            if (was == null || !was.member().equals(node.member())) {
                note("Node " + node.id() + (was == null ? " joined" : " restarted"), nowNanos);
            } else if (was.liveness() != node.liveness()) {
                note(
                        "Node " + node.id()
                                + switch (node.liveness()) {
                                    case LIVE -> " is back";
                                    case STOPPING -> " is stopping";
                                    case FENCED -> " is down";
                                },
                        nowNanos);
            } else if (was.condition() != node.condition()) {
                note(
                        "Node " + node.id() + (node.isDemoted() ? " is demoted, since it " : " ")
                                + node.condition().phrase(),
                        nowNanos);
            } else if (was.health() != node.health()) {
                note("Node " + node.id() + " is " + node.health().name().toLowerCase(Locale.ROOT), nowNanos);
            }
        }
        List<String> moved = before.journals().stream()
                .filter(row -> after.journal(row.id()).leader() != row.leader())
                .map(row -> {
                    JournalRow now = after.journal(row.id());
                    return row.id() + " to " + (now.hasLeader() ? "node " + now.leader() : "nobody");
                })
                .toList();
        if (!moved.isEmpty()) {
            note(
                    "Leadership of " + moved.size() + (moved.size() == 1 ? " journal" : " journals") + " moved: "
                            + String.join(", ", moved.subList(0, Math.min(JOURNALS_NAMED, moved.size())))
                            + (moved.size() > JOURNALS_NAMED ? ", ..." : ""),
                    nowNanos);
        }
    }

    /** Something that only this node knows. */
    public void noteOwn(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, true), events, EVENTS_KEPT);
    }

    public void noteMoves(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, false), moves, MOVES_KEPT);
    }

    private void note(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, false), events, EVENTS_KEPT);
    }

    private static void keep(Noted event, ArrayDeque<Noted> kept, int most) {
        LOG.info(event.text());
        kept.add(event);
        if (kept.size() > most) {
            kept.remove();
        }
    }

    public List<Event> events(long nowNanos) {
        return Stream.concat(events.stream(), moves.stream())
                .sorted(Comparator.comparingLong(event -> event.atNanos() - nowNanos))
                .map(event -> new Event((nowNanos - event.atNanos()) / 1_000_000, event.text(), event.own()))
                .toList();
    }
}
