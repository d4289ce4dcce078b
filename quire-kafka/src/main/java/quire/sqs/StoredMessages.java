package quire.sqs;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.CompressionType;
import quire.feature.queues.SqsHost;
import quire.feature.queues.delivery.Timestamps;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.MessageWalk;
import quire.kafka.batch.StoredRecords;
import quire.kafka.quota.Accounts;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;

/** Looks inside batches for the leaders of SQS queues. */
public record StoredMessages(Accounts accounts) implements SqsHost {
    private static final int QUICK_BYTES = 256 << 10;
    private static final int QUICK_MESSAGES = 1024;

    @Override
    public boolean areQuickToParse(List<BatchBytes> batches) {
        long bytes = 0;
        long messages = 0;
        for (BatchBytes batch : batches) {
            if (BatchRewriter.codecOf(batch) != CompressionType.NONE) {
                return false;
            }
            bytes += batch.length();
            messages += batch.recordCount();
        }
        return bytes <= QUICK_BYTES && messages <= QUICK_MESSAGES;
    }

    @Override
    public Found find(String tenant, List<BatchBytes> batches, LongList wanted, Aborts aborts, int maxBytes) {
        var search = new MessageWalk.Visitor() {
            final List<Stored> found = new ArrayList<>();
            int next;
            int bytes;

            @Override
            public boolean take(BatchBytes batch, StoredRecords message) {
                while (next < wanted.size() && wanted.getLong(next) < message.offset()) {
                    next++;
                }
                if (next == wanted.size() || bytes >= maxBytes) {
                    return false;
                }
                if (wanted.getLong(next) == message.offset() && !aborts.cover(batch)) {
                    byte[] content = contentOf(message);
                    found.add(new Stored(
                            message.offset(), message.timestamp(), MessageLayout.isDelayed(content), content));
                    bytes += content.length;
                }
                return true;
            }
        };
        long endOffset = walk(tenant, batches, wanted.getLong(0), search);
        return new Found(search.found, endOffset);
    }

    @Override
    public Timestamps dueTimesOf(String tenant, List<BatchBytes> batches, long fromOffset) {
        var times = new Timestamps();
        times.reach(walk(tenant, batches, fromOffset, (_, message) -> {
            boolean hasRoom = !times.isFull();
            if (hasRoom) {
                times.add(message.offset(), MessageLayout.isDelayed(contentOf(message)) ? message.timestamp() : 0);
            }
            return hasRoom;
        }));
        return times;
    }

    private long walk(String tenant, List<BatchBytes> batches, long fromOffset, MessageWalk.Visitor visitor) {
        var messages = new MessageWalk(batches);
        long endOffset = messages.visit(fromOffset, visitor);
        long surcharge = Inflation.surchargeBytes(messages.inflatedBytes());
        if (surcharge > 0) {
            accounts.charge(tenant, surcharge, 0);
        }
        return endOffset;
    }

    private static byte[] contentOf(StoredRecords message) {
        byte[] content = new byte[message.sizeBytes() > MessageLayout.MAX_BYTES ? 0 : (int) message.sizeBytes()];
        try {
            message.content().readNBytes(content, 0, content.length);
            return content;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isOverReadQuota(String tenant) {
        return accounts.readDebtMillis(tenant) > 0;
    }
}
