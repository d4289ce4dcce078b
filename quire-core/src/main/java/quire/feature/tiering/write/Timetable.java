package quire.feature.tiering.write;

import quire.model.Ticks;
import quire.spi.BucketSettings;

/** Every period of the write side. All follow from the two that an operator sets. The comments give the defaults. */
public record Timetable(long localMillis, long uploadMillis) {
    public static Timetable of(BucketSettings settings) {
        return new Timetable(settings.localMillis(), Math.max(Ticks.MILLIS, settings.uploadMillis()));
    }

    /** Five minutes between evictions. */
    long evictionMillis() {
        return Math.max(localMillis / 12, Math.min(uploadMillis, localMillis / 4));
    }

    /** Five seconds until a proof that the bucket has refused is tried again. */
    long retryMillis() {
        return Math.max(2L * Ticks.MILLIS, uploadMillis / 60);
    }

    /** Ten seconds stay local even in a hurry, so that consumers that keep up never meet the bucket. */
    long freshMillis() {
        return Math.min(10_000, Math.min(uploadMillis, localMillis));
    }

    /** Ten minutes between samples. */
    long sampleMillis() {
        return 2 * uploadMillis;
    }

    /** Ten minutes at least between passes of any kind. */
    long passPauseMillis() {
        return 2 * uploadMillis;
    }

    /** Six hours between the passes that merge, erase and sweep. */
    public long passMillis() {
        return 72 * uploadMillis;
    }

    /** What is kept for under two days has few enough extents as it is, and its copies would weigh too much. */
    long leastKeptToMergeMillis() {
        return 8 * passMillis();
    }

    /** A week between second merges. */
    long remergeMillis() {
        return 28 * passMillis();
    }

    /** Ten minutes from an object's retirement to its deletion, for reads that began with the old map. */
    public long graceMillis() {
        return 2 * uploadMillis;
    }

    /** Twelve hours instead while a replica is out of sync. If the other two are lost, its map is the one that counts. */
    long graceForLaggardMillis() {
        return 2 * passMillis();
    }
}
