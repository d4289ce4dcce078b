package quire.feature.transactions.protocol;

import java.util.List;
import quire.model.JournalMessage;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.spi.MessageFamily;

/**
 * Between a transaction's coordinator and its partitions' leaders. Each request may be repeated. The coordinator promises:
 *
 * <ol>
 *   <li>Every answer rests on committed state, and a final one on proof that it still led after the request arrived.
 *   <li>Every partition that a transaction enlisted gets {@link EndTransaction} until it confirms, whether or not it has a batch.
 *   <li>A partition is told of a decision only once it has confirmed the id's earlier ones, and a transaction opens only once all
 *       have confirmed the last but one. So an open transaction of a producer that is older than {@link Enlisted#previous}
 *       began after it had been ended there, and must be aborted.
 *   <li>Under the older protocol, whose transactions share an epoch, AddPartitionsToTxn is answered only once those partitions have
 *       confirmed the transaction before. So a batch with the producer id and epoch of an open transaction belongs to that one.
 * </ol>
 */
public sealed interface TransactionMessage extends Message {
    @Override
    default Message.Lane lane() {
        return Message.Lane.DATA;
    }

    @Override
    default boolean mayDetour() {
        return true;
    }

    /**
     * To the coordinator: may this producer begin to write to these partitions? The answer is one for all of them.
     *
     * @param journal see {@link Coordinators#routeOf}
     * @param adds true under KIP-890 (Produce 12 and later): the coordinator adds the partitions, and opens a transaction if none is
     *     open. Otherwise it only checks that AddPartitionsToTxn has added them.
     */
    record Enlist(int journal, long id, ProducerSession producer, boolean adds, List<Long> partitionIds)
            implements TransactionMessage, JournalMessage {}

    /**
     * The transaction was open at some time after {@link Enlist} arrived. Its {@link EndTransaction} may have overtaken this answer,
     * so the leader must check its fence. Unless it is granted, only the ruling has a meaning.
     *
     * @param leftMillis until the transaction times out
     * @param previous the id's latest decision, or {@link Decision#NONE}. A leader that has that transaction open ends it first.
     */
    record Enlisted(long id, Ruling ruling, long serial, int leftMillis, Decision previous)
            implements TransactionMessage, PeerReply {}

    /**
     * From the coordinator, to the journal to which its catalog routes these partitions. They are never groups' shards. In each, the
     * leader appends a marker if that transaction is open, and sees that it can't begin afterwards. A later one is left alone.
     */
    record EndTransaction(int journal, long id, Decision decision, List<Long> partitionIds)
            implements TransactionMessage, JournalMessage {}

    /**
     * @param partitionIds those in which, by committed state, the transaction isn't open and never will be. The coordinator tries
     *     the rest again by their routes, unless its catalog shows them deleted. A node that doesn't lead confirms none.
     */
    record TransactionEnded(long id, List<Long> partitionIds) implements TransactionMessage, PeerReply {}

    /**
     * To the coordinator, from a leader whose open transaction has passed its deadline. If it has there too, it is aborted.
     *
     * @param producer as it was in {@link Enlist}
     */
    record AskDecision(int journal, long id, ProducerSession producer, long serial)
            implements TransactionMessage, JournalMessage {}

    /**
     * @param decision {@link Decision#NONE} if the transaction is still open or the node can't tell, so ask again. Otherwise the
     *     leader treats it as an {@link EndTransaction}. One that the coordinator doesn't remember is aborted.
     */
    record DecisionTold(long id, Decision decision) implements TransactionMessage, PeerReply {}

    /** Like {@link EndTransaction}, for one of the groups' shards. It too is answered by {@link TransactionEnded}. */
    record EndOffsets(long id, String transactionalId, Decision decision, long partitionId)
            implements TransactionMessage {}

    MessageFamily<TransactionMessage> FAMILY = new MessageFamily<>(TransactionMessage.class, 240, 251)
            .add(
                    240,
                    Enlist.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .struct(m.producer(), ProducerSession::write)
                            .bool(m.adds())
                            .list(m.partitionIds(), TransactionMessage::writeId),
                    in -> new Enlist(
                            in.int32(),
                            in.int64(),
                            in.struct(ProducerSession::read),
                            in.bool(),
                            in.list(ByteReader::int64)))
            .add(
                    241,
                    Enlisted.class,
                    (m, out) -> out.int64(m.id())
                            .constant(m.ruling())
                            .int64(m.serial())
                            .int32(m.leftMillis())
                            .struct(m.previous(), Decision::write),
                    in -> new Enlisted(
                            in.int64(),
                            in.constant(Ruling.values()),
                            in.int64(),
                            in.int32(),
                            in.struct(Decision::read)))
            .add(
                    242,
                    EndTransaction.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .struct(m.decision(), Decision::write)
                            .list(m.partitionIds(), TransactionMessage::writeId),
                    in -> new EndTransaction(
                            in.int32(), in.int64(), in.struct(Decision::read), in.list(ByteReader::int64)))
            .add(
                    243,
                    TransactionEnded.class,
                    (m, out) -> out.int64(m.id()).list(m.partitionIds(), TransactionMessage::writeId),
                    in -> new TransactionEnded(in.int64(), in.list(ByteReader::int64)))
            .add(
                    244,
                    AskDecision.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .struct(m.producer(), ProducerSession::write)
                            .int64(m.serial()),
                    in -> new AskDecision(in.int32(), in.int64(), in.struct(ProducerSession::read), in.int64()))
            .add(
                    245,
                    DecisionTold.class,
                    (m, out) -> out.int64(m.id()).struct(m.decision(), Decision::write),
                    in -> new DecisionTold(in.int64(), in.struct(Decision::read)))
            .add(
                    246,
                    EndOffsets.class,
                    (m, out) -> out.int64(m.id())
                            .string(m.transactionalId())
                            .struct(m.decision(), Decision::write)
                            .int64(m.partitionId()),
                    in -> new EndOffsets(in.int64(), in.string(), in.struct(Decision::read), in.int64()));

    private static void writeId(long partitionId, ByteWriter out) {
        out.int64(partitionId);
    }
}
