package quire.spi;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quire.model.FairQueue;
import quire.model.Message;
import quire.model.Network;

/**
 * Shares the room on this node's bulk lanes among tenants, since a link drops what it can't hold. A sender books room before it does
 * what it could only undo if its message were dropped. It belongs to the engine thread.
 */
public final class LinkRoom {

    /** Counts against its link until it is released, which should be just after the message has been sent. */
    public final class Booking {
        private final Way way;
        private int bytes;

        private Booking(Way way, int bytes) {
            this.way = way;
            this.bytes = bytes;
            way.bookedBytes += bytes;
        }

        /** A second call does nothing. */
        public void release() {
            way.bookedBytes -= bytes;
            bytes = 0;
            giveTurns(way);
        }
    }

    private record Waiter(int bytes, BooleanSupplier isWaiting, Consumer<Booking> next) {}

    private static final class Way {
        final int node;
        final FairQueue<Waiter> line = new FairQueue<>();
        long bookedBytes;
        boolean isGivingTurns;

        Way(int node) {
            this.node = node;
        }
    }

    private final Network network;
    private final Map<Integer, Way> ways = new TreeMap<>();

    public LinkRoom(Network network) {
        this.network = network;
    }

    /**
     * Callers bound how many wait.
     *
     * @param next is called at once if there is room, and never once the caller has stopped waiting
     */
    public void book(int node, String tenant, int bytes, BooleanSupplier isWaiting, Consumer<Booking> next) {
        Way way = ways.computeIfAbsent(node, Way::new);
        way.line.add(tenant, new Waiter(bytes, isWaiting, next), bytes);
        giveTurns(way);
    }

    private void giveTurns(Way way) {
        if (way.isGivingTurns) {
            return;
        }
        way.isGivingTurns = true;
        while (!way.line.isEmpty()
                && way.bookedBytes < network.spareBytes(way.node, Message.Lane.BULK)
                && way.line.poll(_ -> true) instanceof Waiter waiter) {
            if (waiter.isWaiting.getAsBoolean()) {
                waiter.next.accept(new Booking(way, waiter.bytes));
            }
        }
        way.isGivingTurns = false;
    }

    /** No link says when it has sent something. */
    public void tick() {
        for (Way way : List.copyOf(ways.values())) {
            if (!way.line.isEmpty()) {
                way.line.removeIf(waiter -> !waiter.isWaiting.getAsBoolean());
                giveTurns(way);
            }
        }
    }
}
