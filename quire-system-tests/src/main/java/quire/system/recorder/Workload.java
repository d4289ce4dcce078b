package quire.system.recorder;

import picocli.CommandLine.Option;

/** The size of the load, as command-line options. */
public final class Workload {
    @Option(names = "--partitions", description = "Partitions with a week's retention.")
    int partitions = 50;

    @Option(
            names = "--steady-partitions",
            description = "How many of them are written five times a second, to time stalls; the rest are swept"
                    + " in turn. Keep it several times the number of journals.")
    int steadyPartitions = 1000;

    @Option(names = "--hot-rate", description = "2 KB messages a second to hot topics.")
    int hotRate = 500;

    @Option(names = "--hot-retention-ms", description = "Retention of hot topics.")
    long hotRetentionMillis = 10_000;

    @Option(names = "--no-groups", description = "Runs no consumer groups.")
    boolean noGroups;
}
