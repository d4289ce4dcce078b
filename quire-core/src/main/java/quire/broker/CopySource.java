package quire.broker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.broker.CopyMessage.SomeBatches;
import quire.broker.CopyMessage.WantBatches;
import quire.model.CommittedBatch;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.partition.Partition;
import quire.storage.Replica;

/** Answers another replica's request for batches. It keeps nothing between requests. Blocks on the disk. */
final class CopySource {
    private static final int REPLY_BYTES = 1 << 20;

    private CopySource() {}

    /**
     * The start offsets that the uncommitted entries will bring, by partition. For the engine thread.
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
                case Payload.DeletePartitions(var ids) -> ids.forEach(id -> starts.put(id, Long.MAX_VALUE));
                default -> {}
            }
        }
        return starts;
    }

    /**
     * @param position how far the replica had applied before this call
     * @param comingStarts what lies before these is left out if it can't be read
     */
    static SomeBatches answer(WantBatches request, Replica replica, long position, Map<Long, Long> comingStarts) {
        List<CommittedBatch> batches = new ArrayList<>();
        List<OffsetRange> remaining = new ArrayList<>();
        int budget = REPLY_BYTES;
        for (OffsetRange range : request.ranges()) {
            Partition partition = replica.state().partition(range.partitionId());
            if (partition == null) {
                // Deleted since, unless this replica just hasn't got that far.
                if (position < request.position()) {
                    remaining.add(range);
                }
                continue;
            }
            long from = Math.max(range.from(), replica.startOffset(partition.id()));
            if (budget > 0 && from < range.to()) {
                List<CommittedBatch> read =
                        readOrNothing(replica, new OffsetRange(range.partitionId(), from, range.to()), budget);
                if (read.isEmpty()) {
                    from = Math.max(from, comingStarts.getOrDefault(range.partitionId(), 0L));
                }
                for (CommittedBatch batch : read) {
                    batches.add(batch);
                    budget -= batch.bytes().length;
                    from = batch.endOffset();
                }
            }
            if (from < range.to()) {
                remaining.add(new OffsetRange(range.partitionId(), from, range.to()));
            }
        }
        return new SomeBatches(request.journal(), request.lossEpoch(), request.id(), batches, remaining);
    }

    private static List<CommittedBatch> readOrNothing(Replica replica, OffsetRange range, int maxBytes) {
        try {
            return replica.read(range, maxBytes);
        } catch (IOException damaged) {
            // The store has reported it for repair, and the asker will try another replica.
            return List.of();
        }
    }
}
