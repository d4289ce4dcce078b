package quire.model;

import java.util.List;

/**
 * A stretch of a partition that holds the latest batches of some producers which its journal has forgotten.
 *
 * @param timeMillis the journal time of the last of them
 * @param resumed those of them that hadn't written every sequence from zero without being forgotten
 * @param maxTimestamp the greatest that they have put on a message
 * @param isOld whether they have been silent for longer than clients retry by default. It may then be very long.
 * @param soleProducer its latest batch, for as long as it has the stretch to itself. It then needs no search, and no retained messages.
 */
public record ForgottenStretch(
        long startOffset,
        long endOffset,
        long lowestProducer,
        long highestProducer,
        long timeMillis,
        Resumed resumed,
        long maxTimestamp,
        boolean isOld,
        List<Handoff.Producer> soleProducer) {

    /** @param shortestRun each of these producers had written at least so many records without a gap */
    public record Resumed(long lowestProducer, long highestProducer, int shortestRun) {
        public static final Resumed NONE = new Resumed(Long.MAX_VALUE, -1, Integer.MAX_VALUE);

        Resumed joinedTo(Resumed other) {
            return new Resumed(
                    Math.min(lowestProducer, other.lowestProducer),
                    Math.max(highestProducer, other.highestProducer),
                    Math.min(shortestRun, other.shortestRun));
        }

        void write(ByteWriter out) {
            out.int64(lowestProducer).int64(highestProducer).int32(shortestRun);
        }

        static Resumed read(ByteReader in) {
            return new Resumed(in.int64(), in.int64(), in.int32());
        }
    }

    /** How many of a producer's last records certainly have no gap between them. */
    public int provenRun(long producerId, int nextSequence) {
        boolean mayHaveResumed = producerId >= resumed.lowestProducer && producerId <= resumed.highestProducer;
        return mayHaveResumed ? Math.min(resumed.shortestRun, nextSequence) : nextSequence;
    }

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
                resumed.joinedTo(other.resumed),
                Math.max(maxTimestamp, other.maxTimestamp),
                isOld && other.isOld,
                List.of());
    }

    public ForgottenStretch asOld() {
        return new ForgottenStretch(
                startOffset,
                endOffset,
                lowestProducer,
                highestProducer,
                timeMillis,
                resumed,
                maxTimestamp,
                true,
                List.of());
    }

    public ForgottenStretch withClockAhead(long millis) {
        return new ForgottenStretch(
                startOffset,
                endOffset,
                lowestProducer,
                highestProducer,
                timeMillis + millis,
                resumed,
                maxTimestamp,
                isOld,
                soleProducer);
    }

    public void write(ByteWriter out) {
        out.int64(startOffset)
                .int64(endOffset)
                .int64(lowestProducer)
                .int64(highestProducer)
                .int64(timeMillis)
                .struct(resumed, Resumed::write)
                .int64(maxTimestamp)
                .bool(isOld)
                .structs(soleProducer, Handoff.Producer::write);
    }

    public static ForgottenStretch read(ByteReader in) {
        return new ForgottenStretch(
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.struct(Resumed::read),
                in.int64(),
                in.bool(),
                in.structs(Handoff.Producer::read));
    }
}
