package quire.broker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import quire.broker.CopyMessage.SomeBatches;
import quire.broker.CopyMessage.WantBatches;
import quire.model.CommittedBatch;
import quire.model.OffsetRange;
import quire.partition.Partition;
import quire.storage.Replica;

/** Answers another replica's request for batches. It keeps nothing between requests. Blocks on the disk. */
final class CopySource {
    private static final int REPLY_BYTES = 1 << 20;

    private CopySource() {}

    /** @param position how far the replica had applied before this call */
    static SomeBatches answer(WantBatches request, Replica replica, long position) {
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
            long from = Math.max(range.from(), partition.startOffset());
            if (budget > 0 && from < range.to()) {
                for (CommittedBatch batch :
                        readOrNothing(replica, new OffsetRange(range.partitionId(), from, range.to()), budget)) {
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
