package quire.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.CommittedBatch;
import quire.model.MalformedException;
import quire.model.Message;
import quire.model.OffsetRange;

/** For copying what is committed from one replica to another, by partition instead of in journal order. */
public sealed interface CopyMessage extends Message {
    int FIRST_TAG = 16;

    int journal();

    /** Replicas that differ in this may differ in what they have committed, and must not copy from each other. */
    int lossEpoch();

    @Override
    default Lane lane() {
        return Lane.BULK;
    }

    record WantState(int journal, int lossEpoch) implements CopyMessage {}

    record State(int journal, int lossEpoch, byte[] encoded) implements CopyMessage {}

    /**
     * @param replies the most that may be sent, each going on from the last without waiting to be asked
     * @param position the ranges exist at this position of the journal, so a source beyond it knows their fate
     */
    record WantBatches(int journal, int lossEpoch, long id, int replies, long position, List<OffsetRange> ranges)
            implements CopyMessage {
        public SomeBatches answer(List<CommittedBatch> batches, List<OffsetRange> remaining) {
            return new SomeBatches(journal, lossEpoch, id, replies, batches, remaining);
        }

        public boolean isAnsweredBy(SomeBatches answer) {
            return answer.id == id && answer.replies == replies;
        }

        /** What still stands of this request after an answer, or null. Both ends work it out alike. */
        public @Nullable WantBatches after(SomeBatches answer) {
            return replies > 1 && !answer.batches.isEmpty() && !answer.remaining.isEmpty()
                    ? new WantBatches(journal, lossEpoch, id, replies - 1, position, answer.remaining)
                    : null;
        }
    }

    /** @param remaining what was asked for but is neither here nor trimmed since */
    record SomeBatches(
            int journal, int lossEpoch, long id, int replies, List<CommittedBatch> batches, List<OffsetRange> remaining)
            implements CopyMessage {}

    @Override
    default void write(ByteWriter out) {
        switch (this) {
            case WantState _ -> head(0, out);
            case State m -> head(1, out).bytes(m.encoded());
            case WantBatches m ->
                head(2, out)
                        .int64(m.id())
                        .int32(m.replies())
                        .int64(m.position())
                        .list(m.ranges(), OffsetRange::write);
            case SomeBatches m ->
                head(3, out)
                        .int64(m.id())
                        .int32(m.replies())
                        .list(m.batches(), CommittedBatch::write)
                        .list(m.remaining(), OffsetRange::write);
        }
    }

    private ByteWriter head(int kind, ByteWriter out) {
        return out.int8(FIRST_TAG + kind).int32(journal()).int32(lossEpoch());
    }

    static CopyMessage read(int tag, ByteReader in) {
        int journal = in.int32();
        int lossEpoch = in.int32();
        return switch (tag - FIRST_TAG) {
            case 0 -> new WantState(journal, lossEpoch);
            case 1 -> new State(journal, lossEpoch, in.bytes());
            case 2 ->
                new WantBatches(journal, lossEpoch, in.int64(), in.int32(), in.int64(), in.list(OffsetRange::read));
            case 3 ->
                new SomeBatches(
                        journal,
                        lossEpoch,
                        in.int64(),
                        in.int32(),
                        in.list(CommittedBatch::read),
                        in.list(OffsetRange::read));
            default -> throw new MalformedException("unknown kind of copy message " + tag);
        };
    }
}
