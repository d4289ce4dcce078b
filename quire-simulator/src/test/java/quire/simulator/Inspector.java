package quire.simulator;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.ServingState;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.Queues;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.partition.Partition;
import quire.storage.Replica;

/** Looks inside every node, to tell whether the cluster has recovered fully. */
final class Inspector {
    private final SimulatedCluster cluster;

    Inspector(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Why the cluster isn't whole yet; empty if it is. */
    Optional<String> unrest() {
        Topology topology = cluster.topology();
        for (SimulatedNode node : cluster.nodes()) {
            if (!node.isRetired() && !isServing(node, topology)) {
                return Optional.of(node + " isn't serving");
            }
        }
        for (JournalRow row : topology.journals()) {
            if (!isWhole(row)) {
                return Optional.of("journal " + row.id() + " isn't served by three replicas in sync");
            }
        }
        if (cluster.isAuditing()) {
            return Optional.of("the audit of pieces hasn't ended");
        }
        for (SimulatedPartition partition : cluster.invariants.moved()) {
            if (partition.exists() && !partition.isServed()) {
                return Optional.of("the move of " + partition + " is unfinished: " + partition.route());
            }
        }
        for (SimulatedNode node : cluster.nodes()) {
            if (!node.isRetired() && !hasHealed(node)) {
                return Optional.of(node + " can't read all that it should hold");
            }
        }
        return Optional.empty();
    }

    private boolean isServing(SimulatedNode node, Topology topology) {
        return node.process() instanceof NodeProcess process
                && process.broker.servingState() == ServingState.SERVING
                && process.broker.controllerId() == cluster.consensus.leader()
                && isCurrent(process.broker.cluster().topology(), node.id(), topology)
                && topology.node(node.id()) instanceof NodeInfo info
                && info.member().equals(process.member)
                && info.liveness() == NodeInfo.Liveness.LIVE;
    }

    /** Only the floors that the node isn't promised may lag. */
    private static boolean isCurrent(Topology copy, int node, Topology committed) {
        if (committed.keepersOfAllFloors().contains(node)
                || copy.journals().size() != committed.journals().size()) {
            return copy.equals(committed);
        }
        return copy.nodes().equals(committed.nodes())
                && committed.journals().stream()
                        .allMatch(row -> row.equals(
                                row.replicas().contains(node)
                                        ? copy.journal(row.id())
                                        : copy.journal(row.id()).withFloorAtLeast(row.floor())));
    }

    private boolean isWhole(JournalRow row) {
        return row.leaving() == JournalRow.NOBODY
                && row.replicas().size() == JournalRow.COPIES
                && row.hasLeader()
                && row.replicas().stream().allMatch(id -> isMember(cluster.node(id), row))
                && cluster.node(row.leader()).broker().led(row.id()) != null;
    }

    private static boolean isMember(SimulatedNode node, JournalRow row) {
        return node.process() instanceof NodeProcess process && row.inSync().contains(process.member);
    }

    /**
     * Whether a node that had a bad disk is in sync everywhere and can read everything. Looking is what a consumer
     * would do too: it makes the store notice damage, and ask for repairs.
     */
    boolean hasHealed(SimulatedNode node) {
        NodeProcess process = node.process();
        if (!node.hasBadDisk() || process == null) {
            return !node.hasBadDisk();
        }
        // A node with no replica has nothing else to show that it has yet to read its disk.
        boolean whole = process.store.withheldFor().isEmpty();
        for (JournalRow row : cluster.topology().journals()) {
            Replica replica = process.store.existing(row.id());
            if (row.replicas().contains(node.id())) {
                JournalHistory history = cluster.invariants.journal(row.id());
                whole &= isMember(node, row)
                        && replica != null
                        && replica.flushedEnd() >= (history.forfeited ? replica.committedEnd() : history.end())
                        && readAll(node, row.id(), replica) != null;
            }
        }
        if (whole && !node.hasLatentDamage()) {
            // Mended batches can be read before they are durable.
            whole = process.hasFlushedEverything();
            if (whole) {
                node.diskHasHealed();
            }
        }
        return whole;
    }

    /** A hash of all that the replica retains, each batch having been checked; null if some can't be read. */
    private @Nullable Long readAll(SimulatedNode node, int journal, Replica replica) {
        long hash = 0;
        boolean complete = true;
        for (Partition held : replica.state().partitions()) {
            SimulatedPartition partition = cluster.partition(PieceIds.ownerOf(held.id()));
            for (long offset = held.localStart(); offset < held.nextOffset(); ) {
                List<CommittedBatch> batches = read(replica, new OffsetRange(held.id(), offset, held.nextOffset()));
                if (batches.isEmpty()) {
                    complete = false;
                    break;
                }
                List<byte[]> bytes = batches.stream()
                        .map(CommittedBatch::bytes)
                        .map(BatchBytes::array)
                        .toList();
                if (PieceIds.isAnnex(held.id())) {
                    cluster.invariants.checkArchive(node, journal, replica.state(), held.id(), offset, batches);
                } else if (partition.keepsPromises()) {
                    partition.history.checkRead(node, offset, bytes);
                }
                hash += bytes.stream().mapToLong(Arrays::hashCode).sum();
                offset = batches.getLast().endOffset();
            }
        }
        return complete ? hash : null;
    }

    private static List<CommittedBatch> read(Replica replica, OffsetRange range) {
        try {
            return replica.read(range, 1 << 20);
        } catch (IOException damaged) {
            return List.of();
        }
    }

    /** Once the cluster is whole, each leader must be able to read all that its partitions retain in other journals. */
    void readEarlierPieces() {
        for (SimulatedPartition partition : List.copyOf(cluster.invariants.moved())) {
            long[] next = {0};
            boolean[] waiting = {false};
            BooleanSupplier hasReadAll = () -> {
                if (partition.isDeleted() || !partition.keepsPromises()) {
                    return true;
                }
                next[0] = Math.max(next[0], partition.startOffset());
                if (waiting[0] || !partition.isServed()) {
                    return false;
                }
                long offset = next[0];
                if (offset >= partition.pieces.firstOffsetOf(partition.route().piece())) {
                    return true;
                }
                waiting[0] = true;
                partition.readVia(partition.leader(), offset, 1 << 20).whenComplete((texts, failure) -> {
                    waiting[0] = false;
                    next[0] = failure == null ? partition.history.offsetAfter(offset, texts.size()) : offset;
                });
                return false;
            };
            for (long before = -1;
                    !cluster.world.runUntil(hasReadAll, 10 * World.MILLI, 10 * World.SECOND);
                    before = next[0]) {
                if (next[0] == before) {
                    throw cluster.world.violation(
                            "offset %d of %s can't be read, though all is healed", before, partition);
                }
            }
        }
    }

    /** After an accepted loss nobody knows what a partition should hold, but each piece that it lists must be readable. */
    void readPiecesLeftByLoss() {
        for (SimulatedPartition partition : List.copyOf(cluster.invariants.moved())) {
            if (!partition.keepsPromises() && partition.exists()) {
                for (SealedPiece row : partition.earlierPieces()) {
                    if (!row.isEmpty()) {
                        readLeftByLoss(partition, row.startOffset());
                        readLeftByLoss(partition, row.endOffset() - 1);
                    }
                }
            }
        }
    }

    private void readLeftByLoss(SimulatedPartition partition, long offset) {
        boolean[] done = {false};
        BooleanSupplier hasRead = () -> {
            if (!done[0] && partition.isServed()) {
                LeaderQueries leader = partition.via(partition.leader());
                done[0] = offset < leader.startOffset();
                leader.read(offset, 1).thenAccept(texts -> done[0] |= !texts.isEmpty());
            }
            return done[0];
        };
        if (!cluster.world.runUntil(hasRead, 200 * World.MILLI, 10 * World.SECOND)) {
            throw cluster.world.violation("offset %d of %s has outlasted a loss, but can't be read", offset, partition);
        }
        cluster.world.reach(Situation.EARLIER_PIECE_READ_AFTER_A_LOSS);
    }

    /** {@link QueueHistory} demands its letter, unless that can't be written. */
    private static boolean startsWithADyingMessage(SimulatedPartition partition) {
        return partition.cluster.nodes().stream()
                .anyMatch(node -> partition.ledBy(node) != null
                        && node.process() instanceof NodeProcess process
                        && process.store.existing(partition.journal()) instanceof Replica replica
                        && replica
                                .state()
                                .machine(Queues.TYPE)
                                .of(partition.route().pieceId())
                                .stream()
                                .anyMatch(queue -> queue.firstDyingOffset() == partition.history.startOffset()));
    }

    /** A sealed piece keeps only the first few of a queue's unfinished messages. */
    private boolean keepsAWholeRow(SimulatedNode node, SimulatedPartition partition, int journal) {
        return cluster.clusterVersion() >= QueueEntry.CutSealedRow.FIRST_VERSION
                && node.process() instanceof NodeProcess process
                && process.store.existing(journal) instanceof Replica replica
                && node.piecesOf(partition, journal).stream()
                        .filter(held -> held.piece().sealed())
                        .flatMap(held -> replica.state().machine(Queues.TYPE).of(held.id()).stream())
                        .anyMatch(queue -> queue.cutOffset().isPresent());
    }

    /** What retention or deletion has still to do, if nothing more is written; empty if nothing. */
    Optional<String> backlog() {
        for (SimulatedPartition partition : cluster.partitions()) {
            for (int journal : partition.isDeleted() ? partition.pieces.journals() : Set.<Integer>of()) {
                for (SimulatedNode node : cluster.nodes()) {
                    if (!node.piecesOf(partition, journal).isEmpty() || node.archivedBytes(partition, journal) > 0) {
                        return Optional.of(node + " still holds the deleted " + partition + " in journal " + journal);
                    }
                }
            }
            if (!partition.isDeleted()
                    && partition.keepsPromises()
                    && partition.history.awaitsRetention(60 * World.SECOND)
                    && !startsWithADyingMessage(partition)) {
                return Optional.of("retention hasn't trimmed " + partition);
            }
            if ((partition.route().hasMoved() || partition.topic().settings().containsKey(CleanupPolicy.POLICY))
                    && partition.exists()
                    && strayPieceOf(partition) instanceof String stray) {
                return Optional.of(stray);
            }
        }
        return Optional.empty();
    }

    /** At rest, the journals hold just the pieces that the open one lists, and the oldest of those retains something. */
    private @Nullable String strayPieceOf(SimulatedPartition partition) {
        if (!partition.isServed()) {
            return partition + " isn't served";
        }
        List<SealedPiece> listed = partition.earlierPieces();
        if (!listed.isEmpty() && listed.getFirst().isEmpty()) {
            return partition + " still lists the empty " + listed.getFirst();
        }
        for (SealedPiece row : listed) {
            if (!row.isEmpty() && !isHeldAsListed(partition, row)) {
                return partition + " has a hole in " + row;
            }
        }
        for (int journal : partition.pieces.journals()) {
            for (SimulatedNode node : cluster.nodes()) {
                if (keepsAWholeRow(node, partition, journal)) {
                    return node + " keeps a queue's whole row with a sealed piece of " + partition;
                }
                for (Partition held : node.piecesOf(partition, journal)) {
                    int number = held.piece().number();
                    boolean isOpen = journal == partition.journal()
                            && number == partition.route().piece();
                    if (!isOpen
                            && listed.stream().noneMatch(row -> row.number() == number && row.journal() == journal)) {
                        return node + " holds piece " + number + " of " + partition + ", an orphan in journal "
                                + journal;
                    }
                }
            }
        }
        return null;
    }

    private boolean isHeldAsListed(SimulatedPartition partition, SealedPiece row) {
        return cluster.nodes().stream()
                .flatMap(node -> node.piecesOf(partition, row.journal()).stream())
                .anyMatch(held -> held.piece().number() == row.number()
                        && held.piece().sealed()
                        && held.startOffset() <= row.startOffset()
                        && held.nextOffset() == row.endOffset());
    }

    /** For a cluster at rest: the replicas are identical and complete, and no client is left waiting. */
    void audit() {
        for (JournalRow row : cluster.topology().journals()) {
            Set<List<Object>> contents = new HashSet<>();
            for (SimulatedNode node : cluster.nodes()) {
                if (node.process() instanceof NodeProcess process) {
                    contentsOf(process, row).ifPresent(contents::add);
                }
            }
            if (contents.size() != 1) {
                throw cluster.world.violation("the replicas of journal %d differ: %s", row.id(), contents);
            }
        }
        for (Attempt attempt : cluster.invariants.attempts()) {
            if (!attempt.isAnswered() && !attempt.via.hasEnded()) {
                throw cluster.world.violation("%s was never answered", attempt);
            }
        }
    }

    private Optional<List<Object>> contentsOf(NodeProcess process, JournalRow row) {
        Replica replica = process.store.existing(row.id());
        if ((replica != null) != row.replicas().contains(process.node.id())) {
            throw cluster.world.violation("%s disagrees on whether it holds %s", process.node, Trace.describe(row));
        }
        if (replica == null) {
            return Optional.empty();
        }
        if (!cluster.invariants.journal(row.id()).forfeited) {
            cluster.invariants.checkState(process, row.id(), replica.state());
        }
        Long hash = readAll(process.node, row.id(), replica);
        if (hash == null) {
            throw cluster.world.violation("%s can't read all of journal %d", process.node, row.id());
        }
        return Optional.of(List.of(hash, Invariants.summary(replica.state())));
    }
}
