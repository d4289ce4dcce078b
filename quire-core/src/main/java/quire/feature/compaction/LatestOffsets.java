package quire.feature.compaction;

import quire.spi.BatchFormat.KeyDigest;

/** The last offset of each key, in one array that grows up to a limit. */
final class LatestOffsets {
    /** A key's digest, and then its offset plus one, which is 0 in a free slot. The sign bit marks a key with a leftover. */
    private static final int SLOT_WORDS = 3;

    private static final int FIRST_SLOTS = 8;

    private final int maxSlots;
    private long[] words = new long[FIRST_SLOTS * SLOT_WORDS];
    private int size;
    private boolean hasOverflowed;

    LatestOffsets(int maxBytes) {
        this.maxSlots = Integer.highestOneBit(maxBytes / (SLOT_WORDS * Long.BYTES));
    }

    /** Returns false, and changes nothing, if there is no room for a new key. */
    boolean put(KeyDigest key, long offset) {
        int at = find(words, key.high(), key.low());
        if (words[at + 2] == 0) {
            int slots = words.length / SLOT_WORDS;
            if (size >= slots - slots / 8) {
                if (slots >= maxSlots) {
                    hasOverflowed = true;
                    return false;
                }
                grow();
                at = find(words, key.high(), key.low());
            }
            size++;
        }
        words[at] = key.high();
        words[at + 1] = key.low();
        words[at + 2] = Math.max(words[at + 2], offset + 1);
        return true;
    }

    /** -1 for an unknown key. */
    long get(KeyDigest key) {
        return (words[find(words, key.high(), key.low()) + 2] & Long.MAX_VALUE) - 1;
    }

    /** Does nothing for an unknown key. */
    void markLeftOver(KeyDigest key) {
        int at = find(words, key.high(), key.low()) + 2;
        words[at] |= words[at] == 0 ? 0 : Long.MIN_VALUE;
    }

    boolean isLeftOver(KeyDigest key) {
        return words[find(words, key.high(), key.low()) + 2] < 0;
    }

    boolean isHalfFull() {
        return size >= maxSlots / 2;
    }

    boolean hasOverflowed() {
        return hasOverflowed;
    }

    private void grow() {
        long[] larger = new long[2 * words.length];
        for (int at = 0; at < words.length; at += SLOT_WORDS) {
            if (words[at + 2] != 0) {
                System.arraycopy(words, at, larger, find(larger, words[at], words[at + 1]), SLOT_WORDS);
            }
        }
        words = larger;
    }

    /** Each key has a stride of its own, so a tenant can't pick keys that pile up. */
    private static int find(long[] words, long high, long low) {
        int mask = words.length / SLOT_WORDS - 1;
        for (int slot = (int) low & mask; ; slot = (slot + ((int) high | 1)) & mask) {
            int at = slot * SLOT_WORDS;
            if (words[at + 2] == 0 || (words[at] == high && words[at + 1] == low)) {
                return at;
            }
        }
    }
}
