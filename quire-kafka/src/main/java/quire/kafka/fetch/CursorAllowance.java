package quire.kafka.fetch;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory for cursors that a node's sessions share. A fetch that doesn't fit is still served, and overdraws it until
 * it is answered. That can take a second, so the overdraft is bounded too. Any thread may call it.
 */
final class CursorAllowance {
    /** With its name, its watch and their table entries. */
    private static final int CURSOR_BYTES = 400;

    private final long total;
    private final AtomicLong spare;

    CursorAllowance(long memoryBytes) {
        total = memoryBytes / CURSOR_BYTES;
        spare = new AtomicLong(total);
    }

    /** Always takes them, but returns false if that leaves it overdrawn. */
    boolean borrow(int cursors) {
        return spare.addAndGet(-cursors) >= 0;
    }

    /** Takes any number, unless as much as the whole allowance is overdrawn already. */
    boolean tryOverdraw(int cursors) {
        return spare.getAndUpdate(left -> left > -total ? left - cursors : left) > -total;
    }

    void giveBack(int cursors) {
        spare.addAndGet(cursors);
    }
}
