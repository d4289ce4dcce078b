package quire.bench.load;

import java.nio.ByteBuffer;

/**
 * Makes every message different and incompressible, and checks one without having kept it.
 *
 * <pre>
 * byte size field
 *    0    8 run       tells this run's messages from those of an earlier one
 *    8    8 sequence  counts this run's messages to this partition, from 0
 *   16    8 due       when the message should have been sent, on the generator's clock
 *   24      noise     a function of the seed, the partition and the three fields above
 * </pre>
 */
public final class Payloads {
    static final int MIN_BYTES = 32;
    private static final int SEQUENCE_AT = 8;
    private static final int DUE_AT = 16;
    private static final int NOISE_AT = 24;
    private static final long STEP = 0x9E3779B97F4A7C15L;

    private final long seed;
    private final long run;
    private final int size;

    public Payloads(long seed, long run, int size) {
        this.seed = seed;
        this.run = run;
        this.size = size;
    }

    public int size() {
        return size;
    }

    /** Puts a message at the buffer's position, and moves past it. */
    public void put(ByteBuffer out, int partition, long sequence, long dueNanos) {
        int start = out.position();
        out.putLong(run).putLong(sequence).putLong(dueNanos);
        long state = key(run, partition, sequence, dueNanos);
        int at = start + NOISE_AT;
        int end = start + size;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            out.putLong(at, mix(state += STEP));
        }
        for (; at < end; at++) {
            out.put(at, (byte) mix(state += STEP));
        }
        out.position(end);
    }

    /** Whether some run with this seed wrote exactly these bytes to this partition. */
    public boolean isIntact(ByteBuffer in, int start, int length, int partition) {
        if (length < MIN_BYTES || (isFromThisRun(in, start) && length != size)) {
            return false;
        }
        long state = key(in.getLong(start), partition, sequence(in, start), dueNanos(in, start));
        long difference = 0;
        int at = start + NOISE_AT;
        int end = start + length;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            difference |= in.getLong(at) ^ mix(state += STEP);
        }
        for (; at < end; at++) {
            difference |= in.get(at) ^ (byte) mix(state += STEP);
        }
        return difference == 0;
    }

    boolean isFromThisRun(ByteBuffer in, int start) {
        return in.getLong(start) == run;
    }

    static long sequence(ByteBuffer in, int start) {
        return in.getLong(start + SEQUENCE_AT);
    }

    static long dueNanos(ByteBuffer in, int start) {
        return in.getLong(start + DUE_AT);
    }

    private long key(long ofRun, int partition, long sequence, long dueNanos) {
        return mix(mix(mix(mix(mix(seed) + ofRun) + partition) + sequence) + dueNanos);
    }

    /** One-to-one, so a change to any single field changes all the noise. */
    private static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 29);
    }
}
