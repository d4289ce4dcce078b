package quire.system.recorder;

import picocli.CommandLine.Option;

/** The size of the load, as command-line options. */
public final class RecordedWorkload {
    /** Enough to leave one in each of five nodes' quiet journals once the hot partitions have moved out. */
    @Option(names = "--partitions", description = "Quiet partitions.")
    int partitions = 60;

    @Option(
            names = "--steady-partitions",
            description = "How many of them are written five times a second, to time stalls; the rest are swept"
                    + " in turn. Keep it several times the number of journals.")
    int steadyPartitions = 1000;

    @Option(names = "--hot-rate", description = "2 KB messages a second to hot topics.")
    int hotRate = 500;

    @Option(names = "--hot-retention-ms", description = "Retention of hot topics.")
    long hotRetentionMillis = 10_000;

    @Option(names = "--quiet-retention-ms", description = "Retention of the other topics; shorten it for a long run.")
    long quietRetentionMillis = 7 * 24 * 3_600_000L;

    /**
     * Adds checks of offsets by time and of recreated topics, which closed a gap in what the test can catch. It is off
     * so that earlier seeds keep their load; its cost was not measured. Use it for any check of the promises, and with
     * a short retention. See journal/experiments/independent-review.md.
     */
    @Option(
            names = "--thorough",
            description = "Also looks up offsets by time in partitions that stay where they are, and reads the swept"
                    + " partitions every minute.")
    boolean thorough;

    /**
     * Catches what only librdkafka does, such as the duplicates after a batch was called out of order. It is off so
     * that earlier seeds keep their load; its cost was not measured. Use it for any check of the promises. See
     * journal/experiments/faults-that-were-missing.md.
     */
    @Option(names = "--librdkafka", description = "Adds an idempotent librdkafka producer, whose stalls are timed too.")
    boolean librdkafka;

    /**
     * Checks that compaction keeps each key's last value, and brings nothing back. It is off so that earlier seeds keep their load.
     * Use it for any check of the promises. See journal/decisions/compaction.md.
     */
    @Option(
            names = "--compacted",
            description = "Adds a compacted topic that is cleaned, moved and read whole all the time.")
    boolean compacted;

    /**
     * Checks the promises of queues. It is off so that earlier seeds keep their load; its cost was not measured. Use it for any check
     * of the promises, unless the quiet topics' retention is short. See journal/decisions/queues.md.
     */
    @Option(names = "--queues", description = "Adds a share group whose workers accept, release and reject messages.")
    boolean queues;

    /**
     * Checks reads from followers. It is off so that earlier seeds keep their placement; its cost was not measured. Use it for any
     * check of the promises. See journal/decisions/reading-from-followers.md.
     */
    @Option(
            names = "--racks",
            description =
                    "Puts the nodes in three racks. Consumers and probes name theirs, and so read from followers.")
    public boolean racks;

    /**
     * Checks that transactions are all or nothing, and that only committed ones are shown. It is off so that earlier seeds keep their load.
     * Use it for any check of the promises. See journal/decisions/aborts-without-an-annex.md.
     */
    @Option(
            names = "--transactions",
            description =
                    "Adds transactional producers and read_committed consumers; with --librdkafka, in both protocols.")
    boolean transactions;

    /**
     * Finds what goes wrong only where features meet. It is off so that earlier seeds keep their load. Use it, with a bucket, racks and
     * librdkafka, for any check of the promises. See journal/decisions/all-features-on-the-same-partitions.md.
     */
    @Option(
            names = "--together",
            description =
                    "Adds transactions, compaction, a queue and messages of up to 8 MiB, all on the same partitions.")
    boolean together;

    /**
     * Checks the promises of SQS's API. It is off so that earlier seeds keep their load; it adds about 100 requests a second. Use it for
     * any check of the promises. See journal/decisions/sqs-api.md.
     */
    @Option(
            names = "--sqs",
            description = "Adds Amazon's SQS client, on a queue and a dead-letter queue that keep moving.")
    boolean sqs;

    @Option(names = "--no-groups", description = "Runs no consumer groups.")
    boolean noGroups;

    @Option(names = "--no-moves", description = "Moves no partitions, as when the nodes' HTTP ports are out of reach.")
    public boolean noMoves;
}
