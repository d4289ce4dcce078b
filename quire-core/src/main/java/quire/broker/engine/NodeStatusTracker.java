package quire.broker.engine;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quire.broker.BrokerStatus;
import quire.broker.LedWrites;
import quire.broker.ServingState;
import quire.broker.capacity.SpaceNotices;
import quire.broker.journal.HostedJournal;
import quire.broker.metadata.RegistrationNotices;
import quire.broker.recovery.QuarantinedReplicas;
import quire.broker.status.BusiestPartitions;
import quire.broker.status.MoveMonitor;
import quire.broker.status.PreferredLeadershipWait;
import quire.broker.status.Readiness;
import quire.broker.status.Telemetry;
import quire.model.metadata.Catalog;
import quire.model.metadata.PieceAudit;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;
import quire.spi.NodeService;
import quire.storage.Store;

/** Keeps the node's serving state and disk space, tells operators when they change, and puts its status together. */
final class NodeStatusTracker implements NodeService {
    private final int self;
    private final RegistrationNotices notices;
    private final PreferredLeadershipWait leadershipWait;
    private final Telemetry telemetry;
    private final MoveMonitor moves;
    private final LongSupplier nanos;
    private final SpaceNotices spaceNotices = new SpaceNotices(this::note);
    private volatile ServingState state = ServingState.STARTING;
    private Store.Space space = Store.Space.ENOUGH;

    NodeStatusTracker(
            int self,
            RegistrationNotices notices,
            PreferredLeadershipWait leadershipWait,
            Telemetry telemetry,
            MoveMonitor moves,
            LongSupplier nanos) {
        this.self = self;
        this.notices = notices;
        this.leadershipWait = leadershipWait;
        this.telemetry = telemetry;
        this.moves = moves;
        this.nanos = nanos;
    }

    /** Any thread may call it. */
    ServingState state() {
        return state;
    }

    /** Whether it is registered, but nobody would tell it that it has been deposed. */
    boolean isOutOfTouch() {
        return state != ServingState.STARTING && state != ServingState.SERVING;
    }

    /** As of the last tick. */
    Store.Space space() {
        return space;
    }

    /** Returns whether that is a change. */
    boolean enter(ServingState now) {
        if (now == state) {
            return false;
        }
        state = now;
        note(
                switch (now) {
                    case STARTING -> "This node is no longer registered, and turns clients away until it is";
                    case SERVING -> "This node is serving clients";
                    case CONTROLLER_UNREACHABLE ->
                        "This node hears no controller; journals with a healthy in-sync set go on";
                    case IN_MINORITY ->
                        "This node has heard no controller for a minute and reaches under half of all nodes, so it turns clients away";
                    case ISOLATED -> "This node hears no other node, and turns clients away";
                });
        return true;
    }

    void tick(Store.Space spaceNow, long headroom) {
        space = spaceNow;
        spaceNotices.tick(space, headroom);
        moves.tick();
    }

    /** A node that is starting learns of every move that was ever made. */
    @Override
    public void routeChanged(Route route) {
        if (state != ServingState.STARTING) {
            moves.onRouted(route);
        }
    }

    private void note(String text) {
        telemetry.timeline().noteOwn(text, nanos.getAsLong());
    }

    BrokerStatus report(
            Topology topology,
            Catalog catalog,
            PieceAudit audit,
            Collection<HostedJournal> journals,
            QuarantinedReplicas quarantined,
            NodeServices services) {
        List<BrokerStatus.ReplicaStatus> replicas = journals.stream()
                .map(HostedJournal::status)
                .sorted(Comparator.comparingInt(BrokerStatus.ReplicaStatus::journal))
                .toList();
        return new BrokerStatus(
                state,
                Stream.concat(
                                Stream.concat(
                                        Stream.concat(notices.rejections().stream(), services.reasonsNotReady()),
                                        quarantined.journals().isEmpty()
                                                ? Stream.empty()
                                                : Stream.of("setting aside the messages that journals "
                                                        + quarantined.journals()
                                                        + " have given up, which takes free disk space")),
                                Readiness.reasonsAgainst(
                                        state,
                                        topology.node(self),
                                        audit,
                                        replicas,
                                        leadershipWait.isUnderWay(topology))
                                        .stream())
                        .toList(),
                Stream.of(notices.warnings().stream(), quarantined.warnings().stream(), services.warnings())
                        .flatMap(each -> each)
                        .toList(),
                space,
                replicas,
                telemetry.counters(),
                moves.report(),
                telemetry.writers().rates(),
                telemetry.timeline().events(nanos.getAsLong()),
                quarantined.hasAnyLog(),
                LedWrites.of(loadsOf(journals), catalog),
                telemetry.traffic(busiestPartitionsOf(journals).namedBy(catalog)));
    }

    private static BusiestPartitions busiestPartitionsOf(Collection<HostedJournal> journals) {
        var busiest = new BusiestPartitions();
        journals.stream()
                .flatMap(journal -> Stream.ofNullable(journal.roles().leading()))
                .forEach(leading -> leading.forEachBusyPiece(busiest::offer));
        return busiest;
    }

    private static List<NodeReport.Load> loadsOf(Collection<HostedJournal> journals) {
        return journals.stream()
                .flatMap(journal -> Stream.ofNullable(journal.roles().leading()))
                .flatMap(leading -> Stream.ofNullable(leading.load()))
                .toList();
    }
}
