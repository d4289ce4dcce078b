package quire.feature.queues;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What a leader says to a request about an SQS queue. The parts that the request didn't ask for are empty.
 *
 * @param notInFlight the places, in the request, of the changes that were refused
 */
public record SqsAnswer(SqsResult result, List<Delivery> deliveries, List<Integer> notInFlight, Counts counts) {

    /**
     * @param number counts the message's deliveries, with this one
     * @param content as the {@link SqsHost} gave it
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Delivery(long offset, int number, long timestamp, byte[] content) {
        void write(ByteWriter out) {
            out.int64(offset).int32(number).int64(timestamp).bytes(content);
        }

        static Delivery read(ByteReader in) {
            return new Delivery(in.int64(), in.int32(), in.int64(), in.bytes());
        }
    }

    public record Counts(long visible, long hidden, long delayed) {
        static final Counts NONE = new Counts(0, 0, 0);

        void write(ByteWriter out) {
            out.int64(visible).int64(hidden).int64(delayed);
        }

        static Counts read(ByteReader in) {
            return new Counts(in.int64(), in.int64(), in.int64());
        }
    }

    static SqsAnswer of(SqsResult result) {
        return new SqsAnswer(result, List.of(), List.of(), Counts.NONE);
    }

    public int sizeBytes() {
        int bytes = 0;
        for (Delivery delivery : deliveries) {
            bytes += delivery.content.length;
        }
        return bytes;
    }

    void write(ByteWriter out) {
        out.constant(result)
                .structs(deliveries, Delivery::write)
                .list(notInFlight, (place, each) -> each.int32(place))
                .struct(counts, Counts::write);
    }

    static SqsAnswer read(ByteReader in) {
        return new SqsAnswer(
                in.constant(SqsResult.values()),
                in.structs(Delivery::read),
                in.list(ByteReader::int32),
                in.struct(Counts::read));
    }
}
