package quire.broker.catchup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.broker.engine.NodeContext;
import quire.broker.journal.HostedJournal;
import quire.model.CommittedBatch;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.partition.Partition;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.WantBatches;
import quire.storage.Replica;

/** Answers one request of another replica for batches. Nothing is kept between requests. */
public final class CopySource {
    private record Asker(int node, int journal) {}

    private final Replica replica;
    private final NodeContext node;
    private final int asker;

    /** How far the replica had applied before any read. */
    private final long position;

    /** What lies before these is left out if it can't be read. */
    private final Map<Long, Long> comingStarts;

    public CopySource(HostedJournal journal, NodeContext node, int asker) {
        this.replica = journal.replica();
        this.node = node;
        this.asker = asker;
        this.position = replica.committedEnd();
        this.comingStarts = journal.leadership() == null ? Map.of() : comingStarts(replica);
    }

    /** Each reply is a task of its own, so that other askers get a turn in between. */
    public void serve(WantBatches request) {
        node.maintenance().offer(new Asker(asker, request.journal()), () -> {
            SomeBatches answer = read(request);
            node.host().engine().execute(() -> {
                node.send(asker, answer);
                if (request.after(answer) instanceof WantBatches rest) {
                    serve(rest);
                }
            });
        });
    }

    /**
     * The start offsets that the uncommitted entries will bring, by partition.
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

    /** Blocks on the disk. */
    private SomeBatches read(WantBatches request) {
        List<CommittedBatch> batches = new ArrayList<>();
        List<OffsetRange> remaining = new ArrayList<>();
        int budget = node.config().copyReplyBytes();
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
                        readOrNothing(new OffsetRange(range.partitionId(), from, range.to()), budget);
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
