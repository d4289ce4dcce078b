package quire.broker.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.broker.catchup.CatchUpBudget;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.journal.LeaderRole;
import quire.broker.link.NodeMessenger;
import quire.broker.status.FollowerDelays;
import quire.broker.status.Telemetry;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.protocol.ControlMessage;
import quire.protocol.NodeReport;
import quire.storage.Store;

/** Answers the controller's pings, each time with a report of how this node and its journals are doing. */
final class HeartbeatResponder {
    private final NodeMessenger messenger;
    private final ClusterState cluster;
    private final HostedJournals journals;
    private final FollowerDelays followerDelays;
    private final Telemetry telemetry;
    private final LongSupplier backlogBytes;
    private final CatchUpBudget catchUpBudget;
    private final Supplier<Store.Space> space;
    private final VitalsMonitor vitals;
    private boolean stopping;

    HeartbeatResponder(
            NodeMessenger messenger,
            ClusterState cluster,
            HostedJournals journals,
            FollowerDelays followerDelays,
            Telemetry telemetry,
            LongSupplier backlogBytes,
            CatchUpBudget catchUpBudget,
            Supplier<Store.Space> space,
            VitalsMonitor vitals) {
        this.messenger = messenger;
        this.cluster = cluster;
        this.journals = journals;
        this.followerDelays = followerDelays;
        this.telemetry = telemetry;
        this.backlogBytes = backlogBytes;
        this.catchUpBudget = catchUpBudget;
        this.space = space;
        this.vitals = vitals;
    }

    boolean isStopping() {
        return stopping;
    }

    /** Doesn't wait for the next ping. */
    void announceStop() {
        stopping = true;
        if (messenger.controller() != JournalRow.NOBODY) {
            answer(messenger.controller(), false);
        }
    }

    void answer(int controller, boolean isLoading) {
        List<NodeReport.Load> loads = new ArrayList<>();
        List<Integer> holed = new ArrayList<>();
        boolean awaitsHandoffs = false;
        for (HostedJournal journal : journals.all()) {
            LeaderRole leading = journal.roles().leading();
            if (leading != null && leading.load() instanceof NodeReport.Load load) {
                loads.add(vitals.inRealTime(load));
                awaitsHandoffs |= journal.row().kind() == JournalKind.QUIET && journal.hasArrivals();
            }
            if (journal.hasHoles()) {
                holed.add(journal.id());
            }
        }
        // Nodes of earlier releases report theirs whole, and would look later.
        NodeReport.Commits commits = cluster.versions().allows(4)
                ? followerDelays.withoutDistance(telemetry.takeCommits())
                : telemetry.takeCommits();
        var report = new NodeReport(
                loads,
                followerDelays.take(),
                commits,
                0,
                space.get() == Store.Space.ENOUGH,
                holed,
                awaitsHandoffs,
                backlogBytes.getAsLong(),
                space.get() == Store.Space.FULL,
                telemetry.copiedBytes,
                catchUpBudget.isHoldingBack());
        messenger.send(
                controller,
                new ControlMessage.Pong(stopping, cluster.version(), report, vitals.take(report), isLoading));
    }
}
