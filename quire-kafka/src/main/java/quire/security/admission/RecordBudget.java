package quire.security.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;

/**
 * Bounds the work that one connection causes in TLS itself, where no request is seen and so no quota applies. It goes
 * only by each record's size before and after decryption, which any TLS library shows.
 */
final class RecordBudget {
    /** Reads and records together. A login takes about twenty. */
    private static final int STRANGERS_STEPS = 512;

    /** Key updates, alerts, tickets and empty records. Real clients send a few in a connection's life. */
    private static final int DATALESS_RECORDS = 16;

    private static final long NANOS_PER_DATALESS_RECORD = TimeUnit.SECONDS.toNanos(10);

    /** Records must carry this much on average, which is half of the shortest request. */
    private static final int LEAST_DATA_BYTES = 7;

    private static final int MOST_CREDIT_BYTES = 32 << 10;
    private static final long NANOS_PER_CREDIT_BYTE = TimeUnit.MILLISECONDS.toNanos(1);

    private final LongSupplier nanoClock;
    private int strangersBytesLeft;
    private int strangersStepsLeft = STRANGERS_STEPS;
    private long datalessPaidUntilNanos;
    private long creditBytes = MOST_CREDIT_BYTES;
    private long creditedAtNanos;

    RecordBudget(int strangersBytes, LongSupplier nanoClock) {
        this.strangersBytesLeft = strangersBytes;
        this.nanoClock = nanoClock;
        datalessPaidUntilNanos = creditedAtNanos = nanoClock.getAsLong();
    }

    /** For each read and each record before the caller is known. */
    void chargeStranger(int bytes) throws SSLException {
        lendToStranger(bytes);
        requireNoDebt();
    }

    /** As {@link #chargeStranger}, but its bytes may run into debt. */
    void lendToStranger(int bytes) throws SSLException {
        strangersBytesLeft -= bytes;
        if (--strangersStepsLeft < 0) {
            throw new SSLException("it sent too much before logging in");
        }
    }

    void requireNoDebt() throws SSLException {
        if (strangersBytesLeft < 0) {
            throw new SSLException("it sent too much before logging in");
        }
    }

    /** For each record after the handshake. */
    void chargeRecord(int dataBytes) throws SSLException {
        if (dataBytes == 0) {
            long now = nanoClock.getAsLong();
            long owedNanos = Math.max(0, datalessPaidUntilNanos - now) + NANOS_PER_DATALESS_RECORD;
            datalessPaidUntilNanos = now + owedNanos;
            if (owedNanos > DATALESS_RECORDS * NANOS_PER_DATALESS_RECORD) {
                throw new SSLException("it sent too many records without data");
            }
            return;
        }
        creditBytes = Math.min(MOST_CREDIT_BYTES, creditBytes + dataBytes - LEAST_DATA_BYTES);
        if (creditBytes < 0) {
            long now = nanoClock.getAsLong();
            creditBytes = Math.min(MOST_CREDIT_BYTES, creditBytes + (now - creditedAtNanos) / NANOS_PER_CREDIT_BYTE);
            creditedAtNanos = now;
            if (creditBytes < 0) {
                throw new SSLException("it sent too many tiny records");
            }
        }
    }
}
