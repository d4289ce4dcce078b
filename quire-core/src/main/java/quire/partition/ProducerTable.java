package quire.partition;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import quire.model.Batches;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.Entry;
import quire.model.Payload;

/** The idempotent producers of one journal, least recently heard from first. */
public final class ProducerTable {
    private final LinkedHashMap<ProducerKey, ProducerHistory> histories = new LinkedHashMap<>();
    private long expiredBeforePosition;
    private long highestExpiredId = -1;

    public int size() {
        return histories.size();
    }

    /**
     * The position to expire producers before, so that at most {@code keep} remain, sparing any heard from since
     * {@code spareFromMillis}. Returns 0 if none would go.
     */
    public long expiryPosition(int keep, long spareFromMillis) {
        long position = 0;
        int left = histories.size();
        for (ProducerHistory history : histories.values()) {
            if (left-- <= keep || history.timeMillis() >= spareFromMillis) {
                break;
            }
            position = history.position() + 1;
        }
        return position;
    }

    @Nullable
    ProducerHistory get(ProducerKey key) {
        return histories.get(key);
    }

    /** If not, a producer that is missing here has certainly never written to the partition. */
    boolean mayHaveForgotten(long producerId) {
        return producerId <= highestExpiredId;
    }

    void record(Entry entry, Payload.Batch batch) {
        var key = new ProducerKey(batch.partitionId(), Batches.producerId(batch.bytes()));
        histories.putLast(
                key, ProducerHistory.after(histories.get(key), batch.bytes(), entry.position(), entry.timeMillis()));
    }

    void expireBefore(long position) {
        expiredBeforePosition = Math.max(expiredBeforePosition, position);
        while (!histories.isEmpty() && histories.firstEntry().getValue().position() < position) {
            highestExpiredId = Math.max(
                    highestExpiredId, histories.pollFirstEntry().getKey().producerId());
        }
    }

    void writeChangesFrom(long position, ByteWriter out) {
        var changed = histories.reversed().entrySet().stream()
                .takeWhile(entry -> entry.getValue().position() >= position)
                .toList();
        out.list(
                changed.reversed(),
                (entry, o) -> entry.getValue()
                        .write(o.int64(entry.getKey().partitionId())
                                .int64(entry.getKey().producerId())));
        out.int64(expiredBeforePosition).int64(highestExpiredId);
    }

    void readChanges(ByteReader in) {
        for (int i = in.count(); i > 0; i--) {
            histories.putLast(new ProducerKey(in.int64(), in.int64()), ProducerHistory.read(in));
        }
        expireBefore(in.int64());
        highestExpiredId = in.int64();
    }
}
