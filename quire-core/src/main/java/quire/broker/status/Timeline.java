package quire.broker.status;

import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.BrokerStatus.Event;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/** The latest events that an operator should know of, in words. Each is logged too. */
public final class Timeline {
    private static final Logger LOG = LoggerFactory.getLogger(Timeline.class);
    private static final int EVENTS_KEPT = 100;
    private static final int JOURNALS_NAMED = 4;

    private record Noted(long atNanos, String text, boolean own) {}

    private final ArrayDeque<Noted> events = new ArrayDeque<>();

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
        keep(new Noted(nowNanos, text, true));
    }

    private void note(String text, long nowNanos) {
        keep(new Noted(nowNanos, text, false));
    }

    private void keep(Noted event) {
        LOG.info(event.text());
        events.add(event);
        if (events.size() > EVENTS_KEPT) {
            events.remove();
        }
    }

    public List<Event> events(long nowNanos) {
        return events.stream()
                .map(event -> new Event((nowNanos - event.atNanos()) / 1_000_000, event.text(), event.own()))
                .toList();
    }
}
