package quire.simulator;

/**
 * What a schedule has beyond the usual. Only seeds from {@link #FIRST_SEED} on have any, so that all lower ones keep their schedules.
 *
 * @param checksAfterLosses whether the {@link AfterLossWatch} is on, and producers start afresh after a loss
 * @param allFeatures moves, a bucket with backups, compaction, queues, transactions and reads from followers, all at once
 * @param lastRelease whether the cluster starts at an earlier release's cluster version
 * @param earlyLoss whether a journal loses acknowledged messages before the usual faults begin
 * @param frontEnd whether the nodes have front ends, and clients that send them Kafka's bytes. Seeds from {@link #FIRST_FRONT_END_SEED} on do.
 * @param sqs whether two topics are SQS queues, with clients. Seeds from {@link #FIRST_SQS_SEED} on have them.
 */
record Extras(
        boolean checksAfterLosses,
        boolean allFeatures,
        boolean largeMessages,
        boolean lastRelease,
        boolean earlyLoss,
        boolean frontEnd,
        boolean sqs) {
    static final long FIRST_SEED = 10_000_001;
    static final long FIRST_FRONT_END_SEED = 20_000_001;
    static final long FIRST_SQS_SEED = 30_000_001;

    static final Extras NONE = new Extras(false, false, false, false, false, false, false);

    static Extras of(long seed) {
        var dice = new RandomStream(seed, "extras");
        return seed < FIRST_SEED
                ? NONE
                : new Extras(
                        true,
                        dice.chance(0.3),
                        dice.chance(0.1),
                        dice.chance(0.3),
                        dice.chance(0.25),
                        seed >= FIRST_FRONT_END_SEED,
                        seed >= FIRST_SQS_SEED);
    }
}
