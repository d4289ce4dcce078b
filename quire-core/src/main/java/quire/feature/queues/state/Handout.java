package quire.feature.queues.state;

import java.util.List;
import java.util.function.LongPredicate;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * The messages of an SQS queue that were hidden for one try at a receive. If the node that asked never gets them it withdraws the try,
 * and whoever leads the queue by then gives them back.
 *
 * @param id of that node's call
 * @param oldestOpenId the node will withdraw none of its calls to this queue before this one
 * @param messages empty in an update that ends the handout
 */
public record Handout(int node, long id, long oldestOpenId, List<Item> messages) {
    private static final int BYTES = 28;

    /** @param delivery counts the message's deliveries, with this one */
    public record Item(long offset, int delivery) {
        private static final int BYTES = 16;

        void write(ByteWriter out) {
            out.int64(offset).int32(delivery);
        }

        static Item read(ByteReader in) {
            return new Item(in.int64(), in.int32());
        }
    }

    /** Otherwise it is never stored. */
    public boolean isWithdrawable() {
        return oldestOpenId != 0;
    }

    public Handout ended() {
        return new Handout(node, id, oldestOpenId, List.of());
    }

    boolean hasMessageAt(LongPredicate isSuchOffset) {
        for (Item item : messages) {
            if (isSuchOffset.test(item.offset())) {
                return true;
            }
        }
        return false;
    }

    int weight() {
        return BYTES + Item.BYTES * messages.size();
    }

    void write(ByteWriter out) {
        out.int32(node).int64(id).int64(oldestOpenId).structs(messages, Item::write);
    }

    static Handout read(ByteReader in) {
        return new Handout(in.int32(), in.int64(), in.int64(), in.structs(Item::read));
    }
}
