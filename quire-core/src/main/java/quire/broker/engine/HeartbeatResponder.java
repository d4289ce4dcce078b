package quire.broker.engine;

import java.util.ArrayList;
import java.util.List;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.journal.LeaderRole;
import quire.model.JournalRow;
import quire.protocol.ControlMessage;
import quire.protocol.NodeReport;
import quire.storage.Store;

/** Answers the controller's pings, each time with a report of how this node and its journals are doing. */
final class HeartbeatResponder {
    private final NodeContext node;
    private final HostedJournals journals;
    private boolean stopping;

    /** Means nothing to this node, which only keeps it for the next controller. */
    private int relief;

    HeartbeatResponder(NodeContext node, HostedJournals journals) {
        this.node = node;
        this.journals = journals;
    }

    void answer(int controller, ControlMessage.Ping ping, Store.Space space) {
        if (ping.relief() != ControlMessage.Ping.RELIEF_UNKNOWN) {
            relief = ping.relief();
        }
        sendPong(controller, space);
    }

    boolean isStopping() {
        return stopping;
    }

    /** Doesn't wait for the next ping. */
    void announceStop(Store.Space space) {
        stopping = true;
        if (node.contact().node() != JournalRow.NOBODY) {
            sendPong(node.contact().node(), space);
        }
    }

    private void sendPong(int controller, Store.Space space) {
        List<NodeReport.Load> loads = new ArrayList<>();
        List<Integer> holed = new ArrayList<>();
        for (HostedJournal journal : journals.all()) {
            LeaderRole leadership = journal.leadership();
            if (leadership != null) {
                loads.add(leadership.load());
            }
            if (journal.hasHoles()) {
                holed.add(journal.id());
            }
        }
        var report = new NodeReport(
                loads,
                node.followerDelays().take(),
                node.telemetry().takeCommits(),
                relief,
                space == Store.Space.ENOUGH,
                holed);
        node.send(controller, new ControlMessage.Pong(stopping, node.cluster().version(), report));
    }
}
