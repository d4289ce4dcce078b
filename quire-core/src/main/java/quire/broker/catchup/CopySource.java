package quire.broker.catchup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.MaintenanceQueue;
import quire.flow.BackgroundBudget;
import quire.flow.Work;
import quire.model.Network;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.Partition;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.WantBatches;
import quire.replication.ReplicationContext;
import quire.storage.Replica;

/**
 * Answers other replicas' requests for batches. They are paced here, since a node that has just returned leads nothing, and only
 * its neighbours' quiet writes show what its copying costs.
 */
public final class CopySource {
    /** How long after a request the journal is taken to be chased by the asker. */
    private static final int CHASE_TICKS = 3 * Ticks.PER_SECOND;

    private record Asker(int node, int journal) {}

    /**
     * @param position how far the replica had applied before any read
     * @param comingStarts what lies before these is left out if it can't be read
     */
    private record ReadPoint(long position, Map<Long, Long> comingStarts) {}

    private final LocalJournal journal;
    private final Replica replica;
    private final Network network;
    private final BackgroundBudget background;
    private final MaintenanceQueue maintenance;
    private final Executor engine;
    private final int replyBytes;
    private int chaseTicksLeft;

    /** A node copies a few journals at a time. Those that wait for their turn grow too, and it must outrun them all. */
    private boolean hasLaggard;

    public CopySource(
            LocalJournal journal,
            ReplicationContext node,
            MaintenanceQueue maintenance,
            Executor engine,
            int replyBytes) {
        this.journal = journal;
        this.replica = journal.replica();
        this.network = node;
        this.background = node.background();
        this.maintenance = maintenance;
        this.engine = engine;
        this.replyBytes = replyBytes;
    }

    public void serve(int asker, WantBatches request, boolean isLeader) {
        serve(asker, request, new ReadPoint(replica.committedEnd(), isLeader ? comingStarts(replica) : Map.of()));
    }

    /** Each reply is a task of its own, so that other askers get a turn in between. */
    private void serve(int asker, WantBatches request, ReadPoint point) {
        chaseTicksLeft = CHASE_TICKS;
        boolean isPaced = !journal.replicaSet().isShortOfCopies();
        Executor gate = isPaced ? task -> background.inTurn(Work.COPY, replyBytes, task) : Runnable::run;
        maintenance.offer(new Asker(asker, request.journal()), gate, () -> {
            SomeBatches answer = read(request, point);
            if (isPaced) {
                background.charge(Work.COPY, bytesOf(answer) - replyBytes);
            }
            engine.execute(() -> {
                network.send(asker, answer);
                if (request.after(answer) instanceof WantBatches rest) {
                    serve(asker, rest, point);
                }
            });
        });
    }

    static int bytesOf(SomeBatches answer) {
        return answer.batches().stream()
                .mapToInt(batch -> batch.bytes().length())
                .sum();
    }

    public void onApplied(Entry entry) {
        if (chaseTicksLeft > 0 || hasLaggard) {
            background.noteGrowth(Work.COPY, entry.payload().sizeBytes());
        }
    }

    public void tick() {
        chaseTicksLeft = Math.max(0, chaseTicksLeft - 1);
        hasLaggard = journal.replicaSet().isSourceForALaggard();
    }

    /**
     * The local starts that the uncommitted entries will bring, by partition.
     *
     * <p>A restart can undo a trim's commit, and so expose a hole in what it had trimmed. A leader that needs a second
     * copy before it can commit again must be able to pass over that.
     */
    static Map<Long, Long> comingStarts(Replica replica) {
        Map<Long, Long> starts = new HashMap<>();
        for (long position = replica.committedEnd(); position < replica.end(); position++) {
            switch (replica.entry(position).payload()) {
                case Payload.Trims(var trims) ->
                    trims.forEach(trim -> starts.merge(trim.partitionId(), trim.startOffset(), Math::max));
                case Payload.SwapInCopies swap ->
                    swap.trims().forEach(trim -> starts.merge(trim.partitionId(), trim.startOffset(), Math::max));
                case Payload.TrimSealed(var trims) ->
                    trims.forEach(trim -> starts.merge(trim.partitionId(), trim.startOffset(), Math::max));
                case Payload.Evictions(var evictions) ->
                    evictions.forEach(each -> starts.merge(each.pieceId(), each.localStart(), Math::max));
                case Payload.DeletePartitions(var ids) -> ids.forEach(id -> starts.put(id, Long.MAX_VALUE));
                default -> {}
            }
        }
        return starts;
    }

    /** Blocks on the disk. */
    private SomeBatches read(WantBatches request, ReadPoint point) {
        List<CommittedBatch> batches = new ArrayList<>();
        List<OffsetRange> remaining = new ArrayList<>();
        int budget = replyBytes;
        for (OffsetRange range : request.ranges()) {
            Partition partition = replica.state().partition(range.partitionId());
            boolean isBehind = point.position() < request.position();
            if (partition == null || (!isBehind && partition.nextOffset() < range.to())) {
                // Deleted since, and perhaps a later cleaned copy has its id, unless this replica just hasn't got that
                // far.
                if (isBehind) {
                    remaining.add(range);
                }
                continue;
            }
            long from = Math.max(range.from(), replica.localStart(partition.id()));
            if (budget > 0 && from < range.to()) {
                List<CommittedBatch> read =
                        readOrNothing(new OffsetRange(range.partitionId(), from, range.to()), budget);
                if (read.isEmpty()) {
                    from = Math.max(from, point.comingStarts().getOrDefault(range.partitionId(), 0L));
                }
                for (CommittedBatch batch : read) {
                    batches.add(batch);
                    budget -= batch.bytes().length();
                    from = batch.endOffset();
                }
            }
            if (from < range.to()) {
                remaining.add(new OffsetRange(range.partitionId(), from, range.to()));
            }
        }
        return request.answer(batches, remaining);
    }

    private List<CommittedBatch> readOrNothing(OffsetRange range, int maxBytes) {
        try {
            return replica.read(range, maxBytes);
        } catch (IOException damaged) {
            // The store has reported it for repair, and the asker will try another replica.
            return List.of();
        }
    }
}
