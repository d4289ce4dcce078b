package quire.controller;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import quire.controller.admin.AdminCommandExecutor;
import quire.controller.admin.AdminQueue;
import quire.controller.admin.RecentSubjects;
import quire.controller.admin.TopicNameGuard;
import quire.controller.commit.PendingCommit;
import quire.controller.commit.Quorum;
import quire.controller.election.JournalRequestQueue;
import quire.controller.election.LeaderElector;
import quire.controller.election.ReportedFloors;
import quire.controller.health.HealthTable;
import quire.controller.membership.DuplicateIdDetector;
import quire.controller.membership.FailureDetector;
import quire.controller.membership.NodeRegistrar;
import quire.controller.membership.ReachCheck;
import quire.controller.membership.VersionRules;
import quire.controller.membership.VoterKeeper;
import quire.controller.move.PartitionMover;
import quire.controller.placement.JournalPool;
import quire.controller.placement.ReassignmentPlanner;
import quire.controller.policy.MovePolicy;
import quire.controller.recovery.CatalogRescue;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.IdFloors;
import quire.controller.recovery.NodeHello;
import quire.controller.recovery.PieceAuditor;
import quire.controller.recovery.RecoverySteps;
import quire.controller.recovery.RestoreEditor;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.ToController;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.protocol.ControlMessage;
import quire.protocol.ControlMessage.AboutJournal;
import quire.protocol.ControlMessage.AdminRequest;
import quire.protocol.ControlMessage.Ping;
import quire.protocol.ControlMessage.Pong;
import quire.protocol.ControlMessage.Yield;

/**
 * The controller for one term of the quorum. It has one commit in flight at most; whatever arrives meanwhile is decided
 * together, on the committed state, and becomes the next. Nodes repeat their requests, so nothing here need survive.
 */
final class ActiveController {

    private static final int PING_TICKS = 2;
    private static final int BALANCE_TICKS = Ticks.PER_SECOND;

    private final long term;
    private final long clusterId;
    private final ClusterState state;
    private final Quorum quorum;
    private final Network network;
    private final Executor thread;
    private final FailureDetector detector;
    private final HealthTable health;
    private final ReachCheck reach;
    private final LeaderElector elector;
    private final MovePolicy policy;
    private final JournalPool pool;
    private final ReassignmentPlanner planner;
    private final PartitionMover mover;
    private final PieceAuditor auditor;
    private final HistoryGuard history;
    private final CatalogRescue rescue;
    private final RecoverySteps recovery;
    private final RestoreEditor restore;
    private final NodeRegistrar registrar;
    private final FullStopUpgrade upgrade;
    private final VoterKeeper voters;
    private final JournalRequestQueue journalRequests = new JournalRequestQueue();
    private final ReportedFloors journalFloors = new ReportedFloors();
    private final AdminQueue adminRequests;
    private final TopicNameGuard topicNames;
    private final OperatorOrders orders;
    private final CommitWriter writer;
    private long tick;
    private boolean balanceDue;
    private boolean isBucketClaimed;
    private boolean decisionDue = true;
    private boolean busy;
    private boolean retired;

    ActiveController(
            ControllerConfig config,
            long term,
            long clusterId,
            ClusterState state,
            RecentSubjects recentSubjects,
            Quorum quorum,
            Network network,
            Executor thread,
            IdFloors floors,
            DuplicateIdDetector duplicates,
            ReachCheck reach,
            LongSupplier nanos) {
        this.term = term;
        this.clusterId = clusterId;
        this.state = state;
        this.quorum = quorum;
        this.network = network;
        this.thread = thread;
        this.reach = reach;
        this.detector = new FailureDetector(config.silenceMillis(), config.graceMillis());
        this.health = new HealthTable(this::answersForItsLinks, nanos);
        this.auditor = new PieceAuditor(state, network);
        this.mover = new PartitionMover(state, network);
        this.policy = new MovePolicy(state, detector, health, mover);
        this.pool = new JournalPool(config.pool(), detector::hasKeptUp);
        this.planner = new ReassignmentPlanner(detector, pool, policy);
        this.elector = new LeaderElector(detector, policy);
        this.topicNames = new TopicNameGuard(state);
        this.adminRequests = new AdminQueue(state, recentSubjects);
        this.history = new HistoryGuard(state, floors, term);
        this.rescue = new CatalogRescue(state, network);
        this.recovery = new RecoverySteps(state, quorum, history, rescue);
        this.voters = new VoterKeeper(state, quorum, thread, config.replaceMillis());
        this.restore = new RestoreEditor(state, floors, pool::addExactly);
        this.orders = new OperatorOrders(mover, policy::keepFromHome, elector, health, history, auditor);
        this.writer = new CommitWriter(state, quorum, network, thread);
        duplicates.recall(state.topology());
        this.registrar = new NodeRegistrar(clusterId, history, new VersionRules(state), detector, duplicates, network);
        this.upgrade = new FullStopUpgrade(state, config.oldestVersion(), registrar, detector, elector::declareLost);
    }

    /** The silence that led to this election needn't be waited out a second time. */
    void succeeds(Member predecessor, long silentTicks) {
        if (state.topology().node(predecessor.node()) instanceof NodeInfo node
                && node.member().equals(predecessor)) {
            detector.wasAlreadySilent(node, silentTicks);
        }
    }

    void retire() {
        retired = true;
    }

    HistoryGuard history() {
        return history;
    }

    PieceAuditor auditor() {
        return auditor;
    }

    void onHello(NodeHello hello) {
        if (registrar.hear(hello) && !state.topology().isRegistered(hello.member())) {
            registrar.add(hello);
            decideSoon();
        }
    }

    /** For a hello from before this term. Its sender may be gone, but what it knew still counts. */
    void recall(NodeHello hello) {
        registrar.hear(hello);
    }

    void receive(Member from, ToController message) {
        if (message instanceof ControlMessage.Recollection recollection) {
            rescue.onRecollection(from, recollection);
            decideSoon();
        }
        if (message instanceof AdminRequest request && upgrade.isDue()) {
            upgrade.onRequest(from, request);
            return;
        }
        NodeInfo node = state.topology().node(from.node());
        if (node == null || !node.member().equals(from)) {
            return;
        }
        switch (message) {
            case Pong pong -> {
                if (pong.loading()) {
                    detector.excuseWhileLoading(node);
                }
                detector.answered(node, pong.stopping(), pong.version(), state);
                detector.noteCpuWait(node, pong.vitals());
                registrar.explainIfStale(node);
                // Loading makes it slow, which harms nobody until it leads.
                if (!pong.loading() || FailureDetector.leadsAny(node, state.topology())) {
                    health.report(node, pong.report(), pong.vitals());
                }
                mover.noteRoom(node.id(), pong.report().hasRoom());
                planner.report(node.id(), pong.report());
                topicNames.nodeHas(node.id(), pong.version());

                if (pong.stopping() && node.liveness() == NodeInfo.Liveness.LIVE) {
                    decideSoon();
                }
            }
            case AboutJournal(JournalRequest.ReportFloor report) -> journalFloors.add(from, report, state.topology());
            case AboutJournal(JournalRequest request) -> {
                journalRequests.add(from, request, state.topology());
                if (journalRequests.isDue()) {
                    decideSoon();
                }
            }
            case MoveMessage.ReadyToMove ready -> {
                mover.onReady(from, ready);
                decideSoon();
            }
            case MoveMessage.WritersSeen seen -> {
                mover.onWritersSeen(seen);
                // A client's Metadata request may be waiting for it.
                if (!seen.fragile().isEmpty()) {
                    decideSoon();
                }
            }
            case MoveMessage.CrowdedOut(int journal, List<Route> routes) -> {
                if (journal < state.topology().journals().size()
                        && planner.isStoppedByFullDisks(journal, state.topology())) {
                    mover.requestRoomFor(routes);
                }
            }
            case ControlMessage.BucketClaimed _ -> isBucketClaimed = true;
            case MoveMessage.Stay stay -> mover.stays().add(stay);
            case MoveMessage.PieceReport report -> auditor.onReport(report);
            case ControlMessage.Reach(List<Member> present) ->
                reach.onReach(node.id(), present, state.topology(), detector);
            case AdminRequest request -> {
                adminRequests.add(from, request);
                decideSoon();
            }
            default -> {}
        }
    }

    void connectionRefused(int id) {
        rescue.onGone(id);
        NodeInfo node = state.topology().node(id);
        if (node != null && node.isRunning()) {
            detector.refused(node);
            decideSoon();
        }
    }

    void tick() {
        detector.tick();
        adminRequests.tick();
        journalRequests.tick();
        journalFloors.tick(state.topology());
        auditor.tick();
        rescue.tick();
        registrar.tick();
        voters.tick();
        // Nodes must not take a halted controller for one that is up to date.
        if (tick % PING_TICKS == 0 && history.haltedFor().isEmpty()) {
            for (int node : state.topology().nodes().keySet()) {
                network.send(node, new Ping(clusterId, term, state.position(), 0));
            }
        }
        if (history.haltedFor().isEmpty()) {
            health.tick(state.topology());
            policy.tick();
            // Lost or older metadata names incarnations that are gone, and each successor would wait anew.
            if (!history.isEraDue() && !upgrade.isDue()) {
                reach.review(state.topology(), detector);
            }
        }
        tick++;
        balanceDue |= tick % BALANCE_TICKS == 0;
        decisionDue = true;
        decide();
    }

    void committed(byte[] encoded, ChangeSet set) {
        topicNames.committed(set.changes());
        writer.committed(encoded, set);
    }

    /** Lets the messages that have already arrived join the same commit. */
    private void decideSoon() {
        if (!decisionDue) {
            decisionDue = true;
            thread.execute(this::decide);
        }
    }

    private void decide() {
        if (busy || retired || !decisionDue) {
            return;
        }
        decisionDue = false;
        PendingCommit pending = new PendingCommit(state.topology());
        if (state.clusterId() == 0) {
            pending.add(new Change.Founded(clusterId));
        }
        switch (recovery.next(pending)) {
            case NONE -> {
                if (upgrade.isDue()) {
                    decideUpgrade(pending);
                } else {
                    decideAsUsual(pending);
                }
            }
            case COMMIT -> commit(pending.changes(), List.of());
            case HALT -> haltUnlessDeposed(history.objections());
            case WAIT -> {}
        }
    }

    private void decideUpgrade(PendingCommit pending) {
        decideLiveness(pending, _ -> false);
        List<AdminQueue.PendingReply> replies = upgrade.decide(pending);
        if (!history.hasBegunTenure() && !(pending.changes().isEmpty() && replies.isEmpty())) {
            pending.add(history.beginTenure());
        }
        commit(pending.changes(), replies);
    }

    private void decideAsUsual(PendingCommit pending) {
        decideLiveness(pending, rescue::mayRegister);
        voters.record(pending);
        if (isBucketClaimed && !state.hasBucket() && state.versions().allows(4)) {
            pending.add(new Change.RecordBucket());
        }
        // A follower that has asked to join may be needed if a node has just been lost.
        if (journalRequests.isDue() || !pending.changes().isEmpty()) {
            journalRequests.takeAll().forEach(asked -> elector.handle(asked.member(), asked.request(), pending));
        }
        journalFloors.raise(pending);
        elector.fillVacancies(pending);
        if (balanceDue) {
            balanceDue = false;
            balance(pending);
        }
        mover.decide(pending);
        auditor.decide(pending);
        topicNames.forgetOldNames(pending);
        List<AdminQueue.PendingReply> replies = history.hasBegunTenure() ? administer(pending) : List.of();
        pending.journals().stream()
                .skip(state.topology().journals().size())
                .filter(row -> !row.isUnverified())
                .forEach(row -> pending.put(row.bornIn(state.lineage().era().number())));
        if (history.hasBegunTenure()) {
            decisionDue |= mover.hasWork();
            commit(pending.changes(), replies);
        } else if (!pending.changes().isEmpty() || !adminRequests.isEmpty()) {
            pending.add(history.beginTenure());
            decisionDue = !adminRequests.isEmpty();
            commit(pending.changes(), List.of());
        }
    }

    private void haltUnlessDeposed(List<NodeHello> objections) {
        busy = true;
        quorum.confirmLeadership()
                .thenRunAsync(() -> history.confirmed(objections), thread)
                .whenCompleteAsync((_, _) -> busy = false, thread);
    }

    /** A silent node is fenced instead. One that has just restarted is still dialling, and harms nobody until it leads. */
    private boolean answersForItsLinks(NodeInfo node) {
        return !detector.isOutOfReach(node)
                && (!detector.isCold(node) || FailureDetector.leadsAny(node, state.topology()));
    }

    private void decideLiveness(PendingCommit pending, Predicate<NodeHello> mayRegister) {
        registrar.decide(pending, mayRegister);
        if (reach.isHandingOver()) {
            return;
        }
        for (NodeInfo node : detector.verdicts(pending.nodes())) {
            if (node.liveness() == NodeInfo.Liveness.LIVE) {
                detector.putOnProbation(node.id());
            }
            pending.put(node);
        }
        health.verdicts(pending.topology()).forEach(pending::put);
        if (state.versions().allows(3)) {
            health.strains(pending.topology()).forEach(pending::put);
        }
    }

    private void balance(PendingCommit pending) {
        // The stopping node may be this one, and a leader that yields holds its writes until a controller answers.
        if (pending.nodes().stream().anyMatch(node -> node.liveness() == NodeInfo.Liveness.STOPPING)) {
            return;
        }
        voters.review();
        List<Yield> yields = planner.plan(pending);
        journalRequests.expect(yields);
        for (Yield request : yields) {
            network.send(pending.topology().journal(request.journal()).leader(), request);
        }
    }

    private List<AdminQueue.PendingReply> administer(PendingCommit pending) {
        if (adminRequests.isEmpty()) {
            return List.of();
        }
        AdminCommandExecutor executor = new AdminCommandExecutor(
                state,
                pending,
                journal -> orders.acceptLoss(journal, pending),
                node -> orders.resetCapacity(node, pending),
                word -> orders.takeWord(word, pending),
                orders::move,
                voters,
                pool,
                topicNames,
                command -> restore.execute(command, pending));
        boolean isUrgent = pending.movesLeadership();
        List<AdminQueue.PendingReply> answers = adminRequests.serve(executor, pending, isUrgent);
        // Requests that can only wait are looked at again at each tick.
        decisionDue = !adminRequests.isEmpty() && (isUrgent || !answers.isEmpty());
        return answers;
    }

    private void commit(List<Change> changes, List<AdminQueue.PendingReply> replies) {
        if (changes.isEmpty() && replies.isEmpty()) {
            return;
        }
        busy = true;
        writer.commit(changes, replies, tookEffect -> {
            busy = false;
            if (tookEffect) {
                decide();
            } else {
                decisionDue = true;
            }
        });
    }
}
