package quire.kafka.api.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import quire.feature.queues.QueueHost;
import quire.feature.queues.SqsTopics;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.MessageCopies;
import quire.kafka.batch.MessageWalk;
import quire.kafka.batch.StoredRecords;
import quire.kafka.names.Namespace;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;

/** Copies dying messages, with their keys, values and headers, into one batch that their dead-letter topic can take. */
final class DeadLetterBatch {
    private static final int USUAL_BYTES = 512 << 10;

    /** Each batch of letters inflates its source from the start, so that must take few of them. */
    private static final int MAX_INFLATED_BYTES = 8 << 20;

    private final QueueHost.Postmark postmark;
    private final Namespace names;
    private final long nowMillis;
    private final OffsetMap<Range> causes = new OffsetMap<>();
    private final Aborts aborts;

    DeadLetterBatch(QueueHost.Postmark postmark, List<Range> dying, Aborts aborts, long nowMillis) {
        this.postmark = postmark;
        this.names = postmark.hasShortNames()
                ? Namespace.shortNamesOf(postmark.target().tenant())
                : Namespace.FULL;
        this.aborts = aborts;
        this.nowMillis = nowMillis;
        dying.forEach(range -> causes.add(range.from(), range.to(), range));
    }

    /** @throws RecordTooLargeException if the first letter doesn't fit */
    QueueHost.Letters build(MessageWalk messages) {
        CompressionType codec = BatchRewriter.codecOf(messages.batches().getFirst());
        return MessageCopies.fitting(codec, compression -> copy(messages, codec, compression));
    }

    /** It ends before a message of another codec, so that each fits its own topic again when it is redriven. */
    private QueueHost.Letters copy(MessageWalk messages, CompressionType codec, Compression compression) {
        // A lower limit of the topic's own doesn't count, since it would only keep the message from being saved.
        int maxBytes = Math.min(
                postmark.target().largestBatchBytes() + LetterRoom.BYTES,
                postmark.mayUseRoom() ? LetterRoom.MAX_STORED_BYTES : BatchBytes.MAX_BYTES);
        OffsetMap<Fate> copied = new OffsetMap<>();
        try (var letters = new MessageCopies(compression, nowMillis, maxBytes, DeadLetterHeaders.PREFIX)) {
            long endOffset = messages.visit(causes.firstOffsetOr(0), (batch, message) -> {
                long offset = message.offset();
                if (causes.firstAfter(offset) instanceof OffsetMap.Run<Range> cause
                        && cause.from() <= offset
                        && !(postmark.readsCommitted() && aborts.cover(batch))) {
                    if (BatchRewriter.codecOf(batch) != codec || !hasRoom(letters, message.sizeBytes())) {
                        return false;
                    }
                    List<Map.Entry<String, String>> headers = sqsHeadersFor(message);
                    headers.addAll(headersFor(offset, cause.value(), aborts.cover(batch)));
                    letters.add(message, headers);
                    copied.add(offset, offset + 1, Fate.DEAD_LETTERED);
                }
                return causes.firstAfter(offset) != null;
            });
            return new QueueHost.Letters(
                    copied.isEmpty() ? null : letters.build(RecordBatch.NO_PRODUCER_ID),
                    copied.runs().stream()
                            .map(run -> Range.finished(run.from(), run.to(), run.value()))
                            .toList(),
                    endOffset);
        }
    }

    private static boolean hasRoom(MessageCopies letters, long bytes) {
        return letters.count() == 0
                || (letters.compressedBytes() + bytes <= USUAL_BYTES
                        && letters.sizeBytes() + bytes <= MAX_INFLATED_BYTES);
    }

    private List<Map.Entry<String, String>> sqsHeadersFor(StoredRecords message) {
        return SqsTopics.ownsRow(postmark.source(), postmark.group())
                ? SqsHeaders.impliedFor(message, postmark.source())
                : new ArrayList<>();
    }

    private List<Map.Entry<String, String>> headersFor(long offset, Range cause, boolean isAborted) {
        String tenant = postmark.target().tenant();
        String group = names.toShort(postmark.group());
        List<Map.Entry<String, String>> headers = new ArrayList<>(List.of(
                Map.entry(
                        DeadLetterHeaders.TOPIC, names.toShort(postmark.source().name())),
                Map.entry(DeadLetterHeaders.PARTITION, Integer.toString(postmark.partition())),
                Map.entry(DeadLetterHeaders.OFFSET, Long.toString(offset)),
                Map.entry(DeadLetterHeaders.GROUP, group),
                Map.entry(DeadLetterHeaders.DELIVERY_COUNT, Integer.toString(cause.deliveries())),
                Map.entry(
                        DeadLetterHeaders.MESSAGE,
                        cause.fate() == Fate.REJECTED ? "A worker rejected it." : "It had all its deliveries.")));
        if (postmark.hasShortNames() && group.startsWith(tenant + ".")) {
            headers.add(Map.entry(DeadLetterHeaders.TENANT, tenant));
        }
        if (isAborted) {
            headers.add(Map.entry(DeadLetterHeaders.ABORTED, "true"));
        }
        return headers;
    }
}
