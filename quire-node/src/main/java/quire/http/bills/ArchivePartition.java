package quire.http.bills;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.feature.usage.LedgerExtract;
import quire.feature.usage.UsageArchive;
import quire.kafka.batch.RecordFields;
import quire.kafka.batch.StoredRecords;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Reads one partition of the {@link UsageArchive}, on the node that leads it. */
record ArchivePartition(Topic topic, Route route) {
    private static final int READ_BYTES = 1 << 20;

    static @Nullable ArchivePartition of(Catalog catalog, int partition) {
        return catalog.topic(Topic.USAGE) instanceof Topic topic && partition < topic.partitionCount()
                ? new ArchivePartition(topic, catalog.routeOf(topic, partition))
                : null;
    }

    /** Gives all that may have hours from that time on. It blocks, and returns why some are missing, if they may be. */
    Optional<String> read(Broker broker, Instant from, Consumer<LedgerExtract> each) {
        try {
            if (broker.led(route.journal()) instanceof LedJournal journal
                    && journal.confirm().join()
                    && journal.serves(route)) {
                readFrom(journal, from, each);
                Instant keptSince = Instant.now().minusMillis(topic.retentionMillis());
                return topic.retentionMillis() >= 0
                                && from.isBefore(keptSince)
                                && journal.startOffset(route.pieceId()) > 0
                        ? Optional.of("Hours before "
                                + keptSince.truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.HOURS)
                                + " are no longer kept.")
                        : Optional.empty();
            }
            return Optional.of(
                    "A partition of " + Topic.USAGE + " is moving or has no leader, so older hours are missing.");
        } catch (CompletionException | MalformedException | KafkaException e) {
            return Optional.of("Older hours are missing, since " + Topic.USAGE + " can't be read: " + e.getMessage());
        }
    }

    private void readFrom(LedJournal journal, Instant from, Consumer<LedgerExtract> each) {
        long end = journal.nextOffset(route.pieceId());
        long offset = journal.findTimestamp(topic, route, journal.startOffset(route.pieceId()), from.toEpochMilli())
                .join()
                .map(BatchInfo::baseOffset)
                .orElse(end);
        while (offset < end) {
            List<CommittedBatch> batches =
                    journal.read(topic, route, offset, READ_BYTES).join();
            if (batches.isEmpty()) {
                throw new MalformedException("offset " + offset + " has just been deleted");
            }
            for (CommittedBatch batch : batches) {
                decode(batch.bytes(), each);
                offset = batch.endOffset();
            }
        }
    }

    /** An operator can write anything to the topic, and none of our own messages is larger than a batch. */
    private static void decode(BatchBytes batch, Consumer<LedgerExtract> each) {
        try (var messages = new StoredRecords(batch)) {
            while (messages.next()) {
                RecordFields fields = messages.fields();
                fields.nextField();
                int valueBytes = Math.clamp(fields.nextField(), 0, BatchBytes.MAX_BYTES);
                each.accept(UsageArchive.decode(ByteBuffer.wrap(fields.readNBytes(valueBytes))));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
