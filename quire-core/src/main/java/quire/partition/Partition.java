package quire.partition;

import quire.model.Batches;
import quire.model.Payload;

/** All that a partition costs in memory. One that was never written to doesn't even have this. */
public final class Partition {
    /** How many numbers it takes in a checkpoint. */
    static final int WORDS = 8;

    private final long id;
    private volatile long startOffset;
    private volatile long nextOffset;
    private volatile int startEpoch;
    private volatile int lastEpoch;
    private long bytesBeforeStart;
    private long bytesEver;
    private long oldestMillis;
    private long highestForgottenProducer = -1;
    private boolean worthTrimming = true;

    /** Its place in the {@link DueQueue}, or -1. */
    int queueIndex = -1;

    long dueMillis;

    Partition(long id) {
        this.id = id;
    }

    public long id() {
        return id;
    }

    /** Any thread may read it. */
    public long startOffset() {
        return startOffset;
    }

    /** Any thread may read it. It outlives the partition's data. */
    public long nextOffset() {
        return nextOffset;
    }

    /** The leader epoch of its first retained message, unless it is empty. Any thread may read it. */
    public int startEpoch() {
        return startEpoch;
    }

    /** The leader epoch of the last message that it ever held. Any thread may read it; it moves before the next offset does. */
    public int lastEpoch() {
        return lastEpoch;
    }

    public boolean isEmpty() {
        return startOffset == nextOffset;
    }

    /** The size of every batch that it has ever held. Other threads may read it, but may see an old value. */
    public long bytesEver() {
        return bytesEver;
    }

    /** Other threads may read it, for reports, but may see an old value. */
    public long retainedBytes() {
        return bytesEver - bytesBeforeStart;
    }

    /** False from when its size limit was applied until it grows. Its oldest batch may keep it over the limit. */
    public boolean isWorthTrimming() {
        return worthTrimming;
    }

    /** The size limit may have changed. */
    public void reconsiderTrimming() {
        worthTrimming = true;
    }

    /** No retained batch has an earlier journal time than this. */
    public long oldestMillis() {
        return oldestMillis;
    }

    void append(byte[] batch, int sizeBytes, long timeMillis) {
        int epoch = Batches.leaderEpoch(batch);
        if (isEmpty()) {
            oldestMillis = timeMillis;
            startEpoch = epoch;
        }
        if (epoch != lastEpoch) {
            lastEpoch = epoch;
        }
        bytesEver += sizeBytes;
        worthTrimming = true;
        nextOffset = Batches.baseOffset(batch) + Batches.recordCount(batch);
    }

    void trim(Payload.Trim trim) {
        if (trim.startOffset() >= startOffset && trim.startOffset() <= nextOffset) {
            bytesBeforeStart = Math.max(bytesBeforeStart, trim.bytesBefore());
            oldestMillis = Math.max(oldestMillis, trim.oldestMillis());
            worthTrimming = trim.bytesJudged() < bytesEver;
            startOffset = trim.startOffset();
            startEpoch = Math.max(startEpoch, trim.startEpoch());
        }
    }

    /** If not, a producer that is missing from the journal's table has certainly never written here. */
    boolean mayHaveForgotten(long producerId) {
        return producerId <= highestForgottenProducer;
    }

    void forgot(long producerId) {
        highestForgottenProducer = Math.max(highestForgottenProducer, producerId);
    }

    void write(long[] words, int at) {
        words[at] = id;
        words[at + 1] = startOffset;
        words[at + 2] = nextOffset;
        words[at + 3] = bytesBeforeStart;
        words[at + 4] = bytesEver;
        words[at + 5] = oldestMillis;
        words[at + 6] = highestForgottenProducer;
        words[at + 7] = (long) startEpoch << 32 | Integer.toUnsignedLong(lastEpoch);
    }

    /** Takes on what {@link #write} wrote, and returns how many more bytes it retains than before. */
    long read(long[] words, int at) {
        long retainedBefore = bytesEver - bytesBeforeStart;
        startOffset = words[at + 1];
        nextOffset = words[at + 2];
        bytesBeforeStart = words[at + 3];
        bytesEver = words[at + 4];
        oldestMillis = words[at + 5];
        highestForgottenProducer = words[at + 6];
        startEpoch = (int) (words[at + 7] >> 32);
        lastEpoch = (int) words[at + 7];
        return bytesEver - bytesBeforeStart - retainedBefore;
    }
}
