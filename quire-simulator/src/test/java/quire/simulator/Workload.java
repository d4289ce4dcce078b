package quire.simulator;

import java.util.List;
import java.util.Optional;

/**
 * What one feature adds to the random schedules: things that it does while faults strike, and what must hold afterwards.
 * It draws from a {@linkplain World#stream stream} of its own.
 */
interface Workload {
    /** A feature adds a line here. */
    static List<Workload> all(SimulatedCluster cluster, MoveWorkload moves, UsageWorkload usage) {
        var queues = new QueueWorkload(cluster);
        return List.of(
                moves,
                usage,
                new QuotaWorkload(cluster),
                new FollowerReadWorkload(cluster),
                new UpgradeWorkload(cluster),
                new ControllersWorkload(cluster),
                new PlainProducerWorkload(cluster),
                new TieringWorkload(cluster),
                new BackupWorkload(cluster),
                new AccessWorkload(cluster),
                queues,
                new TransactionWorkload(cluster),
                new CompactionWorkload(cluster),
                new FrontEndWorkload(cluster),
                new SqsWorkload(cluster, queues));
    }

    /** The first topics exist, and no fault has struck yet. */
    default void prepare() {}

    /** Faults are about to strike. A schedule starts and stops a workload several times. */
    void start();

    void stop();

    /** What is still to be done after the faults have ended. The schedule fails if that lasts. */
    default Optional<String> unfinished() {
        return Optional.empty();
    }

    /** The same once the clients have stopped too. */
    default Optional<String> backlog() {
        return Optional.empty();
    }

    /** The cluster is whole and silent. Throw {@link World#violation} if a promise was broken. */
    default void audit() {}
}
