package quire.feature.queues;

import java.util.List;
import quire.feature.queues.state.Handout;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.spi.MessageFamily;

/** Between the node that an SQS client has asked and its queue's leader. */
public sealed interface SqsMessage extends Message {
    int FIRST_VERSION = 3;

    /** A larger message would hold up quiet journals' commits, so it goes in the paced lane. */
    int SMALL_BYTES = 32 << 10;

    @Override
    default Message.Lane lane() {
        return Message.Lane.DATA;
    }

    @Override
    default boolean mayDetour() {
        return true;
    }

    /**
     * @param epoch the partition's, as clients see it. No other epoch's leader carries the request out.
     * @param metadataVersion by which the client's login and rights were checked
     * @param oldestOpenId 0, unless it is a receive that may be {@linkplain Withdraw withdrawn}. See {@link Handout}.
     * @param permit see {@link Permits}
     */
    record Envelope(
            long id,
            long partitionId,
            int epoch,
            long metadataVersion,
            @Since(Withdraw.FIRST_VERSION) long oldestOpenId,
            @Since(Withdraw.FIRST_VERSION) long permit) {
        void write(ByteWriter out) {
            out.int64(id)
                    .int64(partitionId)
                    .int32(epoch)
                    .int64(metadataVersion)
                    .int64(oldestOpenId)
                    .int64(permit);
        }

        static Envelope read(ByteReader in) {
            return new Envelope(in.int64(), in.int64(), in.int32(), in.int64(), in.int64(), in.int64());
        }

        boolean isWithdrawable() {
            return oldestOpenId != 0;
        }
    }

    sealed interface Request extends SqsMessage {
        Envelope envelope();
    }

    @Since(FIRST_VERSION)
    @SuppressWarnings("ArrayRecordComponent")
    record Send(Envelope envelope, byte[] batch) implements Request {
        @Override
        public Message.Lane lane() {
            return batch.length > SMALL_BYTES ? Message.Lane.BULK : Message.Lane.DATA;
        }
    }

    /**
     * @param maxBytes the first message may exceed it
     * @param watches whether the node wants a {@link Wake} when there is more to receive
     */
    @Since(FIRST_VERSION)
    record Receive(Envelope envelope, int most, int maxBytes, int hideMillis, boolean watches) implements Request {}

    @Since(FIRST_VERSION)
    record Settle(Envelope envelope, List<Settlement> settlements) implements Request {}

    @Since(FIRST_VERSION)
    record Count(Envelope envelope) implements Request {}

    @Since(FIRST_VERSION)
    record Purge(Envelope envelope) implements Request {}

    @Since(Withdraw.FIRST_VERSION)
    record AskPermit(Envelope envelope) implements Request {}

    /** No reply to these receives will be used. Whatever they have hidden is given back, and they hide nothing later. */
    @Since(Withdraw.FIRST_VERSION)
    record Withdraw(Envelope envelope, List<Long> ids) implements Request {
        public static final int FIRST_VERSION = 4;
    }

    /**
     * @param refusedBy the incarnation of a node that has done nothing for the request, or 0 if it may have
     * @param followsLargeReply it answers a repeat, and must not overtake the first reply
     * @param permit if one was asked for
     */
    @Since(FIRST_VERSION)
    record Reply(
            long id,
            SqsAnswer answer,
            @Since(Withdraw.FIRST_VERSION) long refusedBy,
            @Since(Withdraw.FIRST_VERSION) boolean followsLargeReply,
            @Since(Withdraw.FIRST_VERSION) long permit)
            implements SqsMessage, PeerReply {
        @Override
        public Message.Lane lane() {
            return followsLargeReply || answer.sizeBytes() > SMALL_BYTES ? Message.Lane.BULK : Message.Lane.DATA;
        }
    }

    /** It ends the node's watch, which its next receive renews. */
    @Since(FIRST_VERSION)
    record Wake(long partitionId) implements SqsMessage {}

    MessageFamily<SqsMessage> FAMILY = new MessageFamily<>(SqsMessage.class, 192, 207)
            .add(
                    192,
                    Send.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write).bytes(m.batch()),
                    in -> new Send(in.struct(Envelope::read), in.bytes()))
            .add(
                    193,
                    Receive.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write)
                            .int32(m.most())
                            .int32(m.maxBytes())
                            .int32(m.hideMillis())
                            .bool(m.watches()),
                    in -> new Receive(in.struct(Envelope::read), in.int32(), in.int32(), in.int32(), in.bool()))
            .add(
                    194,
                    Settle.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write).structs(m.settlements(), Settlement::write),
                    in -> new Settle(in.struct(Envelope::read), in.structs(Settlement::read)))
            .add(
                    195,
                    Count.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write),
                    in -> new Count(in.struct(Envelope::read)))
            .add(
                    196,
                    Purge.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write),
                    in -> new Purge(in.struct(Envelope::read)))
            .add(
                    197,
                    Reply.class,
                    (m, out) -> out.int64(m.id())
                            .struct(m.answer(), SqsAnswer::write)
                            .int64(m.refusedBy())
                            .bool(m.followsLargeReply())
                            .int64(m.permit()),
                    in -> new Reply(in.int64(), in.struct(SqsAnswer::read), in.int64(), in.bool(), in.int64()))
            .add(198, Wake.class, (m, out) -> out.int64(m.partitionId()), in -> new Wake(in.int64()))
            .add(
                    199,
                    Withdraw.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write).list(m.ids(), (id, each) -> each.int64(id)),
                    in -> new Withdraw(in.struct(Envelope::read), in.list(ByteReader::int64)))
            .add(
                    201,
                    AskPermit.class,
                    (m, out) -> out.struct(m.envelope(), Envelope::write),
                    in -> new AskPermit(in.struct(Envelope::read)));
}
