package quire.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import quire.kafka.api.queue.DeadLetterHeaders;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.MessageCopies;
import quire.kafka.batch.MessageWalk;
import quire.kafka.batch.StoredRecords;
import quire.model.entry.BatchBytes;

/** The batches of a dead-letter topic's partition that a redrive is working on. No letter is ever in memory uncompressed. */
final class FetchedLetters {
    private final TopicReader reader;
    private final TopicPartition partition;
    private final List<BatchBytes> batches = new ArrayList<>();
    private long from;
    private long to;

    FetchedLetters(TopicReader reader, TopicPartition partition) {
        this.reader = reader;
        this.partition = partition;
    }

    /** Fetches what it lacks of the letters between two offsets. Returns false if the time is up first. */
    boolean cover(long first, long end) throws InterruptedException {
        if (first < from || first > to) {
            batches.clear();
            to = first;
        }
        from = first;
        batches.removeIf(batch -> batch.endOffset() <= first);
        while (to < end) {
            if (!batches.addAll(reader.batchesFrom(partition, to).stream()
                    .map(TopicReader.Batch::bytes)
                    .toList())) {
                return false;
            }
            to = batches.getLast().endOffset();
        }
        return true;
    }

    /** Shows the fetched letters between two offsets, until one is declined. Returns the offset that it got to. */
    long visit(long first, long end, Predicate<StoredRecords> visitor) {
        long[] stop = {Math.min(end, to)};
        for (long reached = first; reached < stop[0]; ) {
            reached = new MessageWalk(batches).visit(reached, (_, letter) -> {
                boolean goesOn = letter.offset() < stop[0] && visitor.test(letter);
                stop[0] = goesOn ? stop[0] : Math.min(stop[0], letter.offset());
                return goesOn;
            });
        }
        return stop[0];
    }

    CompressionType codecAt(long offset) {
        return BatchRewriter.codecOf(batches.stream()
                .filter(batch -> batch.endOffset() > offset)
                .findFirst()
                .orElseThrow());
    }

    /** The messages of some letters, without their postmarks. */
    BatchBytes copy(SortedSet<Long> offsets, Compression compression, long producerId) {
        try (var copies = new MessageCopies(
                compression, System.currentTimeMillis(), BatchBytes.MAX_BYTES, DeadLetterHeaders.PREFIX)) {
            visit(offsets.first(), offsets.last() + 1, letter -> {
                if (offsets.contains(letter.offset())) {
                    copies.add(letter, List.of());
                }
                return true;
            });
            return copies.build(producerId);
        }
    }
}
