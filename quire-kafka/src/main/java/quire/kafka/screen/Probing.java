package quire.kafka.screen;

import java.util.Arrays;

/**
 * Works out what one message's keys would cost in Kafka's {@code ImplicitLinkedHashCollection}, by going through its
 * motions until a budget is spent. It puts a key at its hash modulo the table's size, or in the next free slot. To grow,
 * it removes the keys one by one, and each time reseats the run of keys that follows. So keys in neighbouring slots take
 * quadratic time, and keys that share a slot cubic time.
 *
 * <p>Honest keys, such as a topic's partitions, are neighbours too. So the budget goes by the caller's partitions, and
 * only equal hashes are refused whoever sends them.
 */
final class Probing {
    /** A few milliseconds' worth, which is about 200 equal keys. */
    private static final int SPARE_STEPS = 3_000_000;

    /** For requests too long for an event loop, whose time is charged to their tenant. */
    private static final int STEPS_PER_ITEM = 40;

    private static final int EQUAL_STEPS_PER_ITEM = 256;
    private static final int FIRST_SLOTS = 5;
    private static final int EMPTY = -1;

    private final boolean isTrusted;
    private long stepsLeft;
    private long equalStepsLeft;

    /** @param crowding how many times the cost of that many consecutive keys to allow */
    Probing(int items, long partitions, int crowding) {
        isTrusted = partitions >= Screen.MAX_ITEMS;
        long itemsBeyondLoop = Math.max(0, items - Screen.ITEMS_ON_LOOP);
        equalStepsLeft = SPARE_STEPS + EQUAL_STEPS_PER_ITEM * itemsBeyondLoop;
        stepsLeft =
                isTrusted ? 0 : SPARE_STEPS + crowding * (partitions * partitions + STEPS_PER_ITEM * itemsBeyondLoop);
    }

    /** The parser sizes its table for the list, and grows it at the last element. A reply's table grows all the way. */
    void insert(int[] hashes) {
        payForEqualHashes(hashes.clone());
        if (isTrusted) {
            return;
        }
        int count = hashes.length;
        new Table(2 * count + 1).fill(hashes, count).empty();
        new Table(4 * count + 3).fill(hashes, count);
        int slots = FIRST_SLOTS;
        for (; slots / 2 <= count; slots = 2 * slots + 1) {
            new Table(slots).fill(hashes, slots / 2).empty();
        }
        new Table(slots).fill(hashes, count);
    }

    private void payForEqualHashes(int[] hashes) {
        Arrays.sort(hashes);
        long run = 0;
        for (int i = 1; i < hashes.length; i++) {
            run = hashes[i] == hashes[i - 1] ? run + 1 : 0;
            equalStepsLeft -= run * run / 2;
            refuseIfSpent(equalStepsLeft);
        }
    }

    private static void refuseIfSpent(long left) {
        if (left < 0) {
            throw new ExcessiveRequestException(
                    "Too many of the request's keys are equal, or hash alike. Ask for fewer at a time.");
        }
    }

    /** Keys are known by their places in the list. */
    private final class Table {
        private final int[] keyAt;
        private final int[] homeOf;
        private final int[] slotOf;
        private int size;

        Table(int slots) {
            keyAt = new int[slots];
            Arrays.fill(keyAt, EMPTY);
            homeOf = new int[slots / 2];
            slotOf = new int[slots / 2];
        }

        Table fill(int[] hashes, int count) {
            for (; size < count; size++) {
                homeOf[size] = (hashes[size] & Integer.MAX_VALUE) % keyAt.length;
                seat(size);
            }
            return this;
        }

        void empty() {
            for (int key = 0; key < size; key++) {
                keyAt[slotOf[key]] = EMPTY;
                for (int slot = after(slotOf[key]); keyAt[slot] != EMPTY; slot = after(slot)) {
                    int follower = keyAt[slot];
                    keyAt[slot] = EMPTY;
                    seat(follower);
                }
            }
        }

        private void seat(int key) {
            int slot = homeOf[key];
            int steps = 1;
            for (; keyAt[slot] != EMPTY; slot = after(slot)) {
                steps++;
            }
            stepsLeft -= steps;
            refuseIfSpent(stepsLeft);
            keyAt[slot] = key;
            slotOf[key] = slot;
        }

        private int after(int slot) {
            return slot + 1 == keyAt.length ? 0 : slot + 1;
        }
    }
}
