package quire.bench.side;

import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import quire.bench.load.Workload;
import quire.input.Converters;

/** Which side loads to run. They are not sharded: each runs in the process that is given its option. */
public final class SideOptions {
    enum Noise {
        FLOOD,
        REPLAY,
        TINY
    }

    /** Takes the names in lower case, however the enclosing command line is set up. */
    static final class NoiseName implements ITypeConverter<Noise> {
        @Override
        public Noise convert(String name) {
            return Stream.of(Noise.values())
                    .filter(noise -> noise.name().equalsIgnoreCase(name))
                    .findAny()
                    .orElseThrow(() -> new TypeConversionException("'" + name + "' is not flood, replay or tiny"));
        }
    }

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Consumer groups that commit offsets, and check that none goes back.")
    int groups;

    @Option(
            names = "--idle-groups",
            paramLabel = "N",
            description = "Groups of one consumer that polls, heartbeats and commits, but has nothing to read.")
    int idleGroups;

    @Option(
            names = "--idle-classic-share",
            paramLabel = "FRACTION",
            description = "The idle groups that use the classic protocol rather than the consumer one.")
    double idleClassicShare = 0.5;

    @Option(
            names = "--commit-interval",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "How often each group commits.")
    Duration commitInterval = Duration.ofSeconds(5);

    @Option(
            names = "--producer-churn",
            paramLabel = "PER-SECOND",
            description = "New idempotent producers that write once and leave.")
    int producerChurn;

    @Option(
            names = "--monitor",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "This often, ask for the metadata and offsets of every partition.")
    @Nullable
    Duration monitorInterval;

    @Option(
            names = "--backlog-readers",
            paramLabel = "N",
            description = "Consumers that each read a quiet partition from its start, together, when measuring begins.")
    int backlogReaders;

    @Option(
            names = "--neighbour",
            paramLabel = "flood|replay|tiny",
            converter = NoiseName.class,
            description = "A tenant that writes, rereads or sends tiny requests as fast as it can.")
    @Nullable
    Noise neighbour;

    @Option(names = "--neighbour-partitions", paramLabel = "N", description = "0 for ten per node.")
    int neighbourPartitions;

    @Option(names = "--neighbour-clients", paramLabel = "N", description = "Each has its own connections.")
    int neighbourClients = 16;

    @Option(
            names = "--neighbour-backlog",
            paramLabel = "MIB",
            converter = Converters.Mebibytes.class,
            description = "What a replaying neighbour writes beforehand.")
    int neighbourBacklogMib = 1024;

    public boolean any() {
        return idleGroups > 0 || needFixedRate();
    }

    /** Idle groups are part of the tenants' load. The others have figures of their own, which a search would blur. */
    public boolean needFixedRate() {
        return groups > 0 || producerChurn > 0 || monitorInterval != null || backlogReaders > 0 || neighbour != null;
    }

    public void validate() {
        Workload.require(idleClassicShare >= 0 && idleClassicShare <= 1, "--idle-classic-share must be from 0 to 1");
        Workload.require(
                commitInterval.isPositive() && (monitorInterval == null || monitorInterval.isPositive()),
                "--commit-interval and --monitor must be positive");
        Workload.require(
                neighbourPartitions >= 0 && neighbourClients > 0 && neighbourBacklogMib > 0,
                "the --neighbour options must be positive");
    }
}
