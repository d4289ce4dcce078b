package quire.simulator;

import quire.model.entry.BatchBytes;

/** Makes a few of the clients' messages large, in the schedules that have such. The first is as large as any may be. */
final class MessageTexts {
    private static final int SHORTEST_LARGE = 16 << 10;
    private static final int LONGEST = BatchBytes.MAX_BYTES - Attempt.TEXT_AT;
    private static final int LARGE_BYTES_PER_SCHEDULE = 12 << 20;

    private final RandomStream random;
    private long bytesLeft;

    MessageTexts(World world, Extras extras) {
        this.random = world.stream("large messages");
        this.bytesLeft = extras.largeMessages() ? LARGE_BYTES_PER_SCHEDULE : 0;
    }

    /** A text of one letter, or a much longer one of that letter. A batch's records share their text, so only a lone one grows. */
    String perhapsEnlarged(String text, int records) {
        if (bytesLeft <= 0 || records > 1 || !random.chance(0.03)) {
            return text;
        }
        int length = bytesLeft == LARGE_BYTES_PER_SCHEDULE ? LONGEST : (int) random.between(SHORTEST_LARGE, LONGEST);
        bytesLeft -= length;
        return text.substring(0, 1).repeat(length);
    }
}
