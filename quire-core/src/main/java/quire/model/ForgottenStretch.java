package quire.model;

/**
 * A stretch of a partition that holds the latest batches of some producers which its journal had no room to remember.
 *
 * @param timeMillis the journal time of the last of them
 * @param longestRun none of those producers had written more records than this without a gap
 */
public record ForgottenStretch(
        long startOffset, long endOffset, long lowestProducer, long highestProducer, long timeMillis, int longestRun) {

    public boolean mayHold(long producerId) {
        return producerId >= lowestProducer && producerId <= highestProducer;
    }

    public ForgottenStretch joinedTo(ForgottenStretch other) {
        return new ForgottenStretch(
                Math.min(startOffset, other.startOffset),
                Math.max(endOffset, other.endOffset),
                Math.min(lowestProducer, other.lowestProducer),
                Math.max(highestProducer, other.highestProducer),
                Math.max(timeMillis, other.timeMillis),
                Math.max(longestRun, other.longestRun));
    }

    public ForgottenStretch withClockAhead(long millis) {
        return new ForgottenStretch(
                startOffset, endOffset, lowestProducer, highestProducer, timeMillis + millis, longestRun);
    }

    public void write(ByteWriter out) {
        out.int64(startOffset)
                .int64(endOffset)
                .int64(lowestProducer)
                .int64(highestProducer)
                .int64(timeMillis)
                .int32(longestRun);
    }

    public static ForgottenStretch read(ByteReader in) {
        return new ForgottenStretch(in.int64(), in.int64(), in.int64(), in.int64(), in.int64(), in.int32());
    }
}
