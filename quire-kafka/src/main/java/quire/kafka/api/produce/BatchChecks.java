package quire.kafka.api.produce;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.batch.Inflation;
import quire.kafka.quota.ConnectionAllowance;

/** Validates one request's batches, in turns of bounded work for which its tenant pays. No batch fails for another's size. */
final class BatchChecks {
    /** About a fifth of a millisecond of decompression. */
    private static final int INFLATION_ON_LOOP_BYTES = 256 << 10;

    /** Takes a few milliseconds to check if every record is tiny. */
    private static final int SENT_ON_LOOP_BYTES = 2 << 20;

    /** Clients give up on a request after 30 s, and would then repeat all of it for ever. */
    private static final long LAST_TURN_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final List<PartitionWrite> writes;
    private final ConnectionAllowance allowance;
    private final boolean mayTimeOut;

    /** What the tenant has paid for by sending it, and no turn has yet been set against. */
    private long prepaidBytes;

    private int checked;
    private OptionalLong firstTurnNanos = OptionalLong.empty();

    /** @param mayTimeOut false for a producer that reads no replies, which would never learn of it */
    BatchChecks(List<PartitionWrite> writes, ConnectionAllowance allowance, boolean mayTimeOut) {
        this.mayTimeOut = mayTimeOut;
        this.writes = writes;
        this.allowance = allowance;
        for (PartitionWrite write : writes) {
            prepaidBytes += write.batch == null ? 0 : write.batch.length();
        }
    }

    /** Returns false if some are left for {@link #takeTurn}. */
    boolean tryOnLoop() {
        if (prepaidBytes > SENT_ON_LOOP_BYTES) {
            return false;
        }
        var inflation = new Inflation(INFLATION_ON_LOOP_BYTES);
        for (; checked < writes.size(); checked++) {
            try {
                writes.get(checked).validate(inflation);
            } catch (ApiException e) {
                if (inflation.isSpent()) {
                    break;
                }
                writes.get(checked).refuse(e);
            }
        }
        allowance.chargeInflation(inflation.inflatedBytes(), prepaidBytes);
        return checked == writes.size();
    }

    /** Beside the loop. Returns whether every batch has now passed or been refused. */
    boolean takeTurn(long nowNanos) {
        firstTurnNanos = OptionalLong.of(firstTurnNanos.orElse(nowNanos));
        if (mayTimeOut && nowNanos - firstTurnNanos.getAsLong() > LAST_TURN_NANOS) {
            writes.stream()
                    .skip(checked)
                    .filter(write -> write.batch != null)
                    .forEach(write -> write.refuse(
                            Errors.REQUEST_TIMED_OUT, "The request's earlier batches took too long to decompress."));
            return true;
        }
        long inflatedBytes = 0;
        for (long spentBytes = 0; checked < writes.size() && spentBytes < Inflation.MAX_BYTES / 2; checked++) {
            var inflation = new Inflation(Inflation.MAX_BYTES);
            writes.get(checked).stopBorrowingIfCompressed();
            try {
                writes.get(checked).validate(inflation);
            } catch (ApiException e) {
                writes.get(checked).refuse(e);
            }
            spentBytes += inflation.spentBytes();
            inflatedBytes += inflation.inflatedBytes();
        }
        allowance.chargeInflation(inflatedBytes, prepaidBytes);
        prepaidBytes = Math.max(0, prepaidBytes - inflatedBytes / ConnectionAllowance.FREE_COMPRESSION_RATIO);
        return checked == writes.size();
    }
}
