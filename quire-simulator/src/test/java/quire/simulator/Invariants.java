package quire.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quire.broker.AppendResult;
import quire.feature.compaction.Cleanings;
import quire.feature.producers.ProducerArchives;
import quire.feature.producers.Producers;
import quire.feature.tiering.state.Tiers;
import quire.feature.transactions.partition.PartitionTransactions;
import quire.feature.usage.UsageLedger;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.JournalStateMachine;
import quire.storage.Replica;

/** What must hold after every step, whatever the faults. It sees all, and keeps its own record of each commit. */
final class Invariants {
    private final SimulatedCluster cluster;
    private final World world;
    private final List<JournalHistory> journals = new ArrayList<>();
    private final Map<Integer, Long> diskIds = new HashMap<>();
    private final Set<Member> startedEmpty = new HashSet<>();
    private final Set<Integer> drained = new HashSet<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Set<SimulatedPartition> moved = new LinkedHashSet<>();
    private final Set<JournalState> verifiedStates = Collections.newSetFromMap(new IdentityHashMap<>());

    final OffsetWatch offsets;
    private long decisions;

    /** By partition, piece and target. */
    private final Map<List<Long>, Boolean> onlyForBalance = new HashMap<>();

    private Consumer<Topic> topicWatcher = _ -> {};
    private Consumer<Payload> entryWatcher = _ -> {};

    Invariants(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.offsets = new OffsetWatch(world);
    }

    JournalHistory journal(int id) {
        return journals.get(id);
    }

    /** Lost metadata is beyond the faults that these checks allow for. */
    void forfeitAll() {
        journals.forEach(history -> history.forfeited = true);
        cluster.afterLoss.onLoss();
    }

    /** The partitions that have ever moved. */
    Set<SimulatedPartition> moved() {
        return moved;
    }

    long decisions() {
        return decisions;
    }

    /** It sees each committed state of a topic, even one that the same commit overwrites. */
    void watchTopics(Consumer<Topic> watcher) {
        topicWatcher = watcher;
    }

    /** It sees each entry whenever a replica applies it, even in a journal whose history isn't checked. */
    void watchEntries(Consumer<Payload> watcher) {
        entryWatcher = watcher;
    }

    List<Attempt> attempts() {
        return attempts;
    }

    void onMetadata(Topology before, Topology after) {
        checkDuties(before, after);
        for (JournalRow row : after.journals()) {
            if (row.id() == journals.size()) {
                journals.add(new JournalHistory());
            } else if (!follows(row, before)) {
                throw world.violation("a row went back, or changed leader within an epoch: %s", Trace.describe(row));
            }
            if (!isWellFormed(row, after)) {
                throw world.violation("a row is malformed: %s", Trace.describe(row));
            }
            journal(row.id()).forfeited |= row.lossEpoch() != 0;
            checkMembers(row);
            checkFloor(row);
        }
    }

    private void checkFloor(JournalRow row) {
        JournalHistory history = journal(row.id());
        long end = row.floor().end();
        if (!history.forfeited
                && end > 0
                && (end > history.end()
                        || history.entry(end - 1).epoch() != row.floor().epoch())) {
            throw world.violation("journal %d never committed its %s", row.id(), row.floor());
        }
    }

    /** No order is carried out in the commit that registers a node, so only a new disk can explain a new duty. */
    private void checkDuties(Topology before, Topology after) {
        before.nodes().keySet().stream().filter(id -> after.node(id) == null).forEach(drained::add);
        for (NodeInfo node : after.nodes().values()) {
            if (drained.remove(node.id())
                    && node.duty() != NodeInfo.Duty.DECOMMISSION
                    && !startedEmpty.contains(node.member())
                    && !cluster.consensus.hasLostCommits()) {
                throw world.violation("node %d was decommissioned, and has come back as %s", node.id(), node.duty());
            }
        }
    }

    /** A partition that has never moved has its journal's epoch and leader, which are checked with the row. */
    void onRoutes(Topology before, ChangeSet commit) {
        boolean onlyRaisesFloors =
                !commit.changes().isEmpty() && commit.changes().stream().allMatch(Change.RaiseFloor.class::isInstance);
        decisions += onlyRaisesFloors ? 0 : 1;
        int routes = 0;
        for (Change change : commit.changes()) {
            if (change instanceof Change.PutTopic(Topic topic)) {
                topicWatcher.accept(topic);
            }
            if (change instanceof Change.PutRestoration) {
                forfeitAll();
            }
            if (change instanceof Change.RecordLoss) {
                offsets.onLossAccepted();
                cluster.afterLoss.onLoss();
            }
            if (change instanceof Change.PutRoute(Route route)) {
                SimulatedPartition partition = cluster.partition(route.partitionId());
                moved.add(partition);
                partition.pieces.onRoute(route, before);
                checkKeptLeader(partition, route, before);
                routes++;
            }
        }
        world.reachIf(routes > 1, Situation.SEVERAL_ROUTES_IN_ONE_COMMIT);
        cluster.moveWatch.onMetadata();
        for (SimulatedPartition partition : moved) {
            if (partition.keepsPromises() && !partition.isDeleted()) {
                JournalRow row = partition.row();
                partition.pieces.onAdvertised(partition.route().clientEpoch(row.epoch()), row.leader());
            }
        }
    }

    void onVouched(List<Move> moves) {
        moves.forEach(move -> onlyForBalance.merge(
                List.of(move.partitionId(), (long) move.piece(), (long) move.to()),
                move.isForBalance(),
                Boolean::logicalAnd));
    }

    private void checkKeptLeader(SimulatedPartition partition, Route route, Topology before) {
        if (onlyForBalance.getOrDefault(List.of(route.partitionId(), route.piece() - 1L, (long) route.journal()), false)
                && !cluster.isAuditing()
                && !cluster.hasEndedAnAudit()
                && !cluster.node(before.journal(route.from()).leader()).hasBeenShortOfSpace
                && partition.topic().keepsLeaders()
                && before.journal(route.from()).leader()
                        != before.journal(route.journal()).leader()) {
            throw world.violation("%s has fragile writers, and was moved to another node for balance", partition);
        }
    }

    void beforeCommit(ChangeSet commit) {
        if (commit.changes().stream().anyMatch(Change.PutTopic.class::isInstance)) {
            cluster.partitions().forEach(partition -> {
                partition.history.noteWhatIsDue();
                partition.history.cleaning.notePolicy();
                cluster.afterLoss.noteWhatMayGo(partition);
            });
        }
    }

    /** Only lost metadata can make a journal that has been seen appear anew. */
    private boolean follows(JournalRow row, Topology before) {
        return row.id() < before.journals().size()
                ? follows(row, before.journal(row.id()))
                : cluster.consensus.hasLostCommits();
    }

    private static boolean follows(JournalRow row, JournalRow before) {
        boolean sameLeader = row.leader() == before.leader()
                && Objects.equals(row.memberOn(row.leader()), before.memberOn(before.leader()));
        return row.equals(before.withFloorAtLeast(row.floor()))
                || (row.version() > before.version()
                        && (row.epoch() > before.epoch() || (row.epoch() == before.epoch() && sameLeader)));
    }

    private boolean isWellFormed(JournalRow row, Topology topology) {
        Set<Integer> members = row.inSync().stream().map(Member::node).collect(Collectors.toSet());
        int copies = JournalRow.COPIES + (row.leaving() == JournalRow.NOBODY ? 0 : 1);
        boolean hasRightCount = cluster.consensus.hasLostCommits()
                ? row.replicas().size() >= copies
                : !row.isUnverified() && row.replicas().size() == copies;
        return members.size() == row.inSync().size()
                && members.size() >= JournalRow.MIN_COPIES
                && row.replicas().containsAll(members)
                && Set.copyOf(row.replicas()).size() == row.replicas().size()
                && hasRightCount
                && topology.nodes().keySet().containsAll(row.replicas())
                && (!row.hasLeader() || members.contains(row.leader()));
    }

    /** A member's disk must still have all that is committed after any crash, unless the disk itself was bad. */
    void onStart(NodeProcess process) {
        for (JournalRow row : cluster.topology().journals()) {
            JournalHistory history = journal(row.id());
            Member member = row.memberOn(process.node.id());
            if (member == null || history.forfeited || process.node.hasBadDisk()) {
                continue;
            }
            if (!history.isHeldBy(process.store.existing(row.id()))) {
                throw world.violation("%s lost committed entries of journal %d in a crash", process.node, row.id());
            }
        }
        if (process.store.clusterId() == 0) {
            startedEmpty.add(process.member);
        }
        Long lastDiskId = diskIds.put(process.node.id(), process.member.disk());
        if (lastDiskId != null && lastDiskId != process.member.disk() && !process.node.hasBadDisk()) {
            throw world.violation("%s takes its sound disk for a damaged one", process.node);
        }
        afterStep(process);
    }

    void afterStep(NodeProcess process) {
        for (JournalRow row : cluster.topology().journals()) {
            JournalHistory history = journal(row.id());
            Replica replica = process.store.existing(row.id());
            if (replica != null && !history.forfeited && !isToBeSetAside(process, row.id())) {
                history.noteFlush(process.node.id(), replica);
                if (verifiedStates.add(replica.state())) {
                    checkState(process, row.id(), replica.state());
                }
            }
            if (row.inSync().contains(process.member)) {
                checkMember(process, row);
            }
        }
    }

    /** Whether recovered from disk, copied from another replica or built entry by entry. */
    void checkState(NodeProcess process, int journal, JournalState state) {
        JournalHistory history = journal(journal);
        if (state.position() > history.end() || !summary(state).equals(summary(history.stateAt(state.position())))) {
            throw world.violation(
                    "%s has a state of journal %d that its first %d committed entries don't give",
                    process.node, journal, state.position());
        }
    }

    /** What a replica reads of an archive must be the committed batches from the one that holds the offset on. */
    void checkArchive(
            SimulatedNode node, int journal, JournalState state, long id, long offset, List<CommittedBatch> read) {
        JournalHistory history = journal(journal);
        if (history.forfeited) {
            return;
        }
        long next = offset;
        for (CommittedBatch batch : read) {
            long base = batch.bytes().baseOffset();
            if (base > next
                    || batch.endOffset() <= next
                    || !Arrays.equals(batch.bytes().array(), history.batchAt(id, base, state.position()))) {
                throw world.violation("%s has other rows at %d of an archive in journal %d", node, next, journal);
            }
            next = batch.endOffset();
        }
    }

    static List<Object> summary(JournalState state) {
        return List.of(
                state.position(),
                state.epoch(),
                state.machine(UsageLedger.TYPE).extract(0, _ -> true),
                Producers.of(state).size(),
                summary(state.machine(Tiers.TYPE)),
                summary(PartitionTransactions.of(state)),
                state.localBytes(),
                state.partitions().stream()
                        .map(p -> List.of(
                                p.id(),
                                p.startOffset(),
                                p.localStart(),
                                p.nextOffset(),
                                p.retainedBytes(),
                                p.oldestMillis(),
                                Cleanings.of(state, p.id()),
                                p.piece()))
                        .collect(Collectors.toSet()));
    }

    private static ByteBuffer summary(JournalStateMachine machine) {
        var out = new ByteWriter();
        machine.write(out, JournalStateMachine.Scope.WHOLE);
        return out.view();
    }

    private void checkMembers(JournalRow row) {
        for (Member member : row.inSync()) {
            NodeProcess process = cluster.node(member.node()).process();
            if (process != null && process.member.equals(member)) {
                checkMember(process, row);
            }
        }
    }

    /** Any of them may be elected at any moment. */
    private void checkMember(NodeProcess process, JournalRow row) {
        JournalHistory history = journal(row.id());
        if (history.forfeited) {
            return;
        }
        Replica replica = process.store.existing(row.id());
        if (!history.isHeldBy(replica)) {
            throw world.violation(
                    "%s is in sync, yet lacks some of the %d committed entries of %s",
                    process.node, history.end(), Trace.describe(row));
        }
        if (replica != null && replica.flushedEnd() < history.end() && !process.node.hasBadDisk()) {
            throw world.violation(
                    "%s is in sync, yet has flushed only %d of the %d committed entries of journal %d",
                    process.node, replica.flushedEnd(), history.end(), row.id());
        }
    }

    /** Such a replica applies its last entries only to copy them out. It is no member, and serves nobody. */
    private boolean isToBeSetAside(NodeProcess process, int journal) {
        List<JournalRow> rows = cluster.topology().journals();
        return journal < rows.size()
                && !rows.get(journal).absentees().isEmpty()
                && rows.get(journal).memberOn(process.node.id()) == null
                && process.store.existing(journal) instanceof Replica replica
                && rows.get(journal)
                        .hasReplacedUnseen(
                                process.node.id(), new CommitFloor(replica.epochBefore(replica.end()), replica.end()));
    }

    void onApplied(NodeProcess process, int journal, Entry entry) {
        entryWatcher.accept(entry.payload());
        JournalHistory history = journal(journal);
        if (history.forfeited || isToBeSetAside(process, journal)) {
            return;
        }
        if (entry.position() == history.end()) {
            onCommit(process, journal, entry);
        } else if (entry.position() > history.end() || !isSame(entry, history.entry(entry.position()))) {
            throw world.violation("%s applied another entry %d of journal %d", process.node, entry.position(), journal);
        }
    }

    private static boolean isSame(Entry one, Entry other) {
        if (one.payload() instanceof Payload.Batch a && other.payload() instanceof Payload.Batch b) {
            return one.epoch() == other.epoch()
                    && one.timeMillis() == other.timeMillis()
                    && a.partitionId() == b.partitionId()
                    && Arrays.equals(a.bytes().array(), b.bytes().array());
        }
        return one.equals(other);
    }

    private void onCommit(NodeProcess leader, int journal, Entry entry) {
        JournalHistory history = journal(journal);
        Replica replica = leader.store.replica(journal);
        history.noteFlush(leader.node.id(), replica);
        long copies = history.copiesOf(
                entry.position(),
                replica.epochBefore(replica.end()),
                cluster.nodes().size());
        if (copies < JournalRow.MIN_COPIES) {
            throw world.violation(
                    "%s committed entry %d of journal %d with %d flushed copies",
                    leader.node, entry.position(), journal, copies);
        }
        Entry previous = history.end() == 0 ? entry : history.entry(history.end() - 1);
        if (entry.epoch() < previous.epoch() || entry.timeMillis() < previous.timeMillis()) {
            throw world.violation("the epoch or time of journal %d went back at entry %d", journal, entry.position());
        }
        history.add(entry);
        checkMembers(cluster.topology().journal(journal));
        applyToPartitions(leader, journal, replica.state(), entry);
        cluster.bucketWatch().onCommit(leader.node, journal, replica.state(), entry);
    }

    private void applyToPartitions(NodeProcess leader, int journal, JournalState state, Entry entry) {
        Set<Long> changed = new LinkedHashSet<>();
        BiConsumer<Long, Consumer<PieceHistory>> change = (pieceId, how) -> {
            if (PieceIds.isAnnex(pieceId)) {
                return;
            }
            SimulatedPartition partition = cluster.partition(pieceId);
            if (partition.keepsPromises()) {
                how.accept(partition.pieces);
                changed.add(pieceId);
            }
        };
        switch (entry.payload()) {
            case Payload.RestorePieces _ ->
                throw world.violation("journal %d is restored, though it has a history", journal);
            case Payload.Batch(long id, BatchBytes bytes)
            when PieceIds.isArchive(id) -> {
                SimulatedPartition partition = cluster.partition(PieceIds.ownerOf(id));
                if (partition.keepsPromises()) {
                    ProducerArchives.rowsIn(bytes).forEach(partition.history::checkArchived);
                }
            }
            case Payload.Batch(long id, BatchBytes bytes)
            when PieceIds.isCopy(id) -> cluster.partition(id).history.cleaning.onBatch(journal, id, bytes);
            case Payload.OpenCopy open ->
                cluster.partition(open.partitionId()).history.cleaning.onOpen(journal, open);
            case Payload.SwapInCopies swap -> change.accept(swap.pieceId(), pieces -> pieces.onSwap(swap, state));
            case Payload.Batch(long id, BatchBytes bytes) -> {
                SimulatedPartition partition = cluster.partition(id);
                if (partition.keepsPromises()) {
                    partition.pieces.onBatch(journal, entry.epoch(), id, bytes.array());
                    if (bytes.isMarker()) {
                        partition.history.onMarker(leader, bytes);
                    } else {
                        partition.history.onBatch(attempts.get(Attempt.numberIn(bytes.array())), bytes.array());
                    }
                }
            }
            case Payload.Trims(var trims) ->
                trims.forEach(trim -> change.accept(trim.partitionId(), pieces -> pieces.onTrim(journal, trim)));
            case Payload.TrimHistory(var trims) ->
                trims.forEach(trim -> change.accept(trim.pieceId(), pieces -> pieces.onHistoryTrim(journal, trim)));
            case Payload.TrimSealed(var trims) ->
                trims.forEach(trim -> change.accept(trim.partitionId(), pieces -> pieces.onSealedTrim(journal, trim)));
            case Payload.DeletePartitions(var ids) -> {
                ids.forEach(id -> change.accept(id, pieces -> pieces.onDrop(journal, id)));
                ids.stream()
                        .filter(PieceIds::isCopy)
                        .forEach(id -> cluster.partition(id).history.cleaning.onDrop(journal, id));
            }
            case Payload.SealPieces(var ids) ->
                ids.forEach(id -> change.accept(id, pieces -> pieces.onSeal(journal, id)));
            case Payload.ContinuePieces(var handoffs) ->
                handoffs.stream()
                        .map(Handoff::route)
                        .forEach(route -> change.accept(route.pieceId(), pieces -> pieces.onContinue(journal, route)));
            case Payload.RecordHoles(var holes) ->
                holes.forEach(hole -> change.accept(hole.pieceId(), PieceHistory::onGap));
            case Payload.TrimGaps(long id, long _) -> change.accept(id, PieceHistory::onGap);
            case Payload.UnlistPieces(var unlistings) -> unlistings.forEach(each -> changed.add(each.pieceId()));
            case Payload.OpenPartitions(var ids) -> changed.addAll(ids);
            case FeaturePayload payload -> cluster.coordinators.onCommit(payload);
            case Payload.EpochStart _, Payload.Evictions _, Payload.MetadataSeen _ -> {}
        }
        for (long pieceId : changed) {
            SimulatedPartition partition = cluster.partition(pieceId);
            if (partition.keepsPromises() && state.partition(pieceId) instanceof Partition held) {
                partition.pieces.checkState(journal, held);
            }
        }
    }

    void onAnswer(Attempt attempt, AppendResult result) {
        if (attempt.result != null) {
            throw world.violation("%s was answered twice", attempt);
        }
        attempt.result = result;
        attempt.answeredAt = world.now();
        if (result.outcome() == Outcome.DELETED && !attempt.partition.isDeleted()) {
            throw world.violation("%s was told that its topic is deleted", attempt);
        }
        if (attempt.partition.keepsPromises()) {
            attempt.partition.history.checkAnswer(attempt, result);
        }
        if (result.outcome() == Outcome.OK) {
            offsets.onAcknowledged(attempt, result.baseOffset());
            cluster.afterLoss.onAcknowledged(attempt, result.baseOffset());
            world.reachIf(
                    Attempt.TEXT_AT + attempt.text().length() == BatchBytes.MAX_BYTES,
                    Situation.LARGEST_BATCH_ACKNOWLEDGED);
        }
    }
}
