package quire.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import quire.feature.queues.SqsHost;
import quire.feature.queues.delivery.Timestamps;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;

/** Takes each offset of an {@link Attempt}'s batch for a message, whose content is the batch's text. */
public record SimulatedSqsHost(SimulatedCluster cluster, int paddingBytes) implements SqsHost {
    /** The text of a batch that isn't due before its timestamp. */
    public static final String DELAYED = "a delayed job";

    private static final int MAX_CONTENT_CHARS = 50;

    public SimulatedSqsHost(SimulatedCluster cluster) {
        this(cluster, 0);
    }

    @Override
    public boolean areQuickToParse(List<BatchBytes> batches) {
        return batches.size() % 2 == 1;
    }

    @Override
    public Found find(String tenant, List<BatchBytes> batches, LongList wanted, Aborts aborts, int maxBytes) {
        List<Stored> found = new ArrayList<>();
        for (BatchBytes batch : batches) {
            String text = Attempt.textIn(batch.array());
            byte[] content = (text.substring(0, Math.min(text.length(), MAX_CONTENT_CHARS)) + " ".repeat(paddingBytes))
                    .getBytes(UTF_8);
            wanted.longStream()
                    .filter(offset -> batch.baseOffset() <= offset
                            && offset < batch.endOffset()
                            && !batch.isMarker()
                            && !aborts.cover(batch))
                    .forEach(offset ->
                            found.add(new Stored(offset, batch.maxTimestamp(), text.equals(DELAYED), content)));
        }
        return new Found(found, batches.getLast().endOffset());
    }

    @Override
    public Timestamps dueTimesOf(String tenant, List<BatchBytes> batches, long fromOffset) {
        var times = new Timestamps();
        for (BatchBytes batch : batches) {
            long due = Attempt.textIn(batch.array()).equals(DELAYED) ? batch.maxTimestamp() : 0;
            LongStream.range(batch.baseOffset(), batch.endOffset()).forEach(offset -> times.add(offset, due));
        }
        return times;
    }

    @Override
    public boolean isOverReadQuota(String tenant) {
        return false;
    }
}
