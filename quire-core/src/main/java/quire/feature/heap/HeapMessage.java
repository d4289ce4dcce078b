package quire.feature.heap;

import quire.model.Message;
import quire.model.codec.Since;
import quire.spi.HeapRoom;
import quire.spi.MessageFamily;

/** From a follower to its journals' leaders. */
public sealed interface HeapMessage extends Message {
    @Override
    default Message.Lane lane() {
        return Message.Lane.BULK;
    }

    /** How much each use has of its share of the sender's heap, in percent. */
    @Since(2)
    record HeapUsage(int partitions, int queues, int transactionalIds, int openTransactions) implements HeapMessage {
        int percentOf(HeapRoom.Use use) {
            return switch (use) {
                case PARTITIONS -> partitions;
                case QUEUES -> queues;
                case TRANSACTIONAL_IDS -> transactionalIds;
                case OPEN_TRANSACTIONS -> openTransactions;
            };
        }
    }

    MessageFamily<HeapMessage> FAMILY = new MessageFamily<>(HeapMessage.class, 236, 239)
            .add(
                    236,
                    HeapUsage.class,
                    (m, out) -> out.int32(m.partitions())
                            .int32(m.queues())
                            .int32(m.transactionalIds())
                            .int32(m.openTransactions()),
                    in -> new HeapUsage(in.int32(), in.int32(), in.int32(), in.int32()));
}
