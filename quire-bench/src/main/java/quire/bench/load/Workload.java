package quire.bench.load;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import quire.bench.wire.BenchException;
import quire.input.Converters;
import quire.input.HostPort;

/** Who the tenants are and how their clients behave. The defaults are the standard workload. */
public final class Workload {
    @Option(
            names = {"-b", "--bootstrap"},
            paramLabel = "HOST:PORT,...",
            description = "Some of the cluster's nodes.")
    public String bootstrap = "127.0.0.1:9092";

    @Option(names = "--partitions", paramLabel = "N", description = "Partitions in all.")
    public int partitions = 150_000;

    @Option(
            names = "--tenants",
            paramLabel = "N",
            description = "Tenants, with one topic each; 0 for one per 5 partitions.")
    public int tenants;

    @Option(
            names = "--topic",
            paramLabel = "NAME",
            description = "Topics are called <tenant>.NAME. Those that exist are reused as they are.")
    public String topic = "bench";

    @Option(
            names = "--hot-partitions",
            paramLabel = "N",
            description = "Rounded up to whole tenants, and at most half of them.")
    public int hotPartitions = 300;

    @Option(
            names = "--zipf",
            paramLabel = "EXPONENT",
            description = "How unevenly hot messages fall on the hot partitions.")
    public double zipf = 1.0;

    @Option(
            names = "--hot-period",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Other tenants become the hot set this often. All topics then get --quiet-retention.")
    public @Nullable Duration hotPeriod;

    @Option(
            names = "--hot-crowd",
            paramLabel = "N",
            description = "With --hot-period: the same N tenants take turns; 0 for new tenants each time.")
    public int hotCrowd;

    @Option(
            names = "--surge",
            paramLabel = "FACTOR",
            description = "With --rate: hot tenants offer so many times their rate once measuring begins.")
    public double surge = 1;

    @Option(
            names = "--surge-time",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "How long that lasts. Default: to the end.")
    public @Nullable Duration surgeTime;

    @Option(
            names = "--quiet-share",
            paramLabel = "FRACTION",
            description = "The messages that quiet tenants send, one to a request.")
    public double quietShare = 0.03;

    @Option(
            names = "--even",
            paramLabel = "BATCH",
            description = "Instead, spread all traffic evenly over all partitions, BATCH messages to a request.")
    public int evenBatch;

    @Option(
            names = "--message-size",
            paramLabel = "BYTES",
            converter = Converters.Bytes.class,
            description = "The size of each value.")
    public int messageBytes = 1024;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the payloads and when messages are due.")
    public long seed = 1;

    @Option(
            names = "--hot-retention",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "retention.ms of new hot topics.")
    public Duration hotRetention = Duration.ofSeconds(10);

    @Option(
            names = "--quiet-retention",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "retention.ms of new quiet topics.")
    public Duration quietRetention = Duration.ofDays(7);

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "From this process to each node. Half of them long-poll.")
    public int connections = 64;

    @Option(
            names = "--hot-clients",
            paramLabel = "N",
            description = "The producer and consumer pairs, among those connections, that carry hot tenants.")
    public int hotClients = 8;

    @Option(
            names = "--own-connections",
            description = "Give every tenant a producer and a consumer of its own, whatever --connections says.")
    public boolean ownConnections;

    @Option(
            names = "--stock-tenants",
            paramLabel = "N",
            description = "Quiet tenants that use Apache Kafka's Java producer and consumer.")
    public int stockTenants = 4;

    @Option(
            names = "--stock-hot",
            description = "Hot tenants use that producer and consumer too, each fed by a thread of its own.")
    public boolean stockHot;

    @Option(
            names = "--linger",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "The longest that a hot message waits for company.")
    public Duration linger = Duration.ofMillis(5);

    @Option(
            names = "--batch-size",
            paramLabel = "BYTES",
            converter = Converters.Bytes.class,
            description = "The most that a hot batch grows to.")
    public int batchBytes = 256 * 1024;

    @Option(
            names = "--fetch-size",
            paramLabel = "BYTES",
            converter = Converters.Bytes.class,
            description = "The most that a consumer takes from one partition in one fetch.")
    public int fetchBytes = 1 << 20;

    @Option(
            names = "--request-timeout",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "How long a client waits for a silent node.")
    public Duration requestTimeout = Duration.ofSeconds(30);

    @Option(
            names = "--retry-backoff",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "The first pause between looks for a lost leader. It doubles, up to 1 s.")
    public Duration retryBackoff = Duration.ofMillis(100);

    @Option(
            names = "--fetch-wait",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "The length of a long poll.")
    public Duration fetchWait = Duration.ofMillis(500);

    @Option(
            names = "--threads",
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "Threads that generate load. They don't change the workload. Default: half the cores, up to 4.")
    public int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Be the Ith of N generators, from 0, each with its own partitions and its part of --rate.")
    public String shard = "0/1";

    @Option(
            names = "--client-config",
            paramLabel = "FILE",
            description =
                    "For a secure cluster: a Java client's settings, with an operator's SCRAM login and a PEM trust store.")
    @Nullable
    Path clientConfig;

    @Option(
            names = "--tenant-passwords",
            paramLabel = "FILE",
            description = "Lines of TENANT,PASSWORD. A client that serves a single tenant then logs in as that tenant.")
    @Nullable
    Path tenantPasswords;

    private @Nullable Credentials credentials;

    public synchronized Credentials credentials() {
        if (credentials == null) {
            require(clientConfig != null || tenantPasswords == null, "--tenant-passwords needs --client-config");
            credentials = new Credentials(clientConfig, tenantPasswords);
        }
        return credentials;
    }

    public int shardIndex() {
        return Integer.parseInt(shard.substring(0, shard.indexOf('/')));
    }

    public int shardCount() {
        return Integer.parseInt(shard.substring(shard.indexOf('/') + 1));
    }

    public List<InetSocketAddress> bootstrapAddresses() {
        return HostPort.parseList("--bootstrap", bootstrap).stream()
                .map(node -> new InetSocketAddress(node.host(), node.port()))
                .toList();
    }

    /** Refuses options that make no sense, by name. */
    public void validate() {
        List<String> nodes = HostPort.items(bootstrap);
        require(
                !nodes.isEmpty()
                        && nodes.stream()
                                .allMatch(node -> HostPort.tryParse(node).isPresent()),
                "--bootstrap must be HOST:PORT,...");
        require(
                shard.matches("\\d{1,4}/\\d{1,4}") && shardIndex() < shardCount(),
                "--shard must be I/N, with I from 0 to N-1");
        require(partitions > 0, "--partitions must be positive");
        require(tenants >= 0 && tenants <= partitions, "--tenants must be between 0 and --partitions");
        require(
                hotPartitions >= 0 && stockTenants >= 0 && evenBatch >= 0,
                "--hot-partitions, --stock-tenants and --even can't be negative");
        require(
                hotCrowd >= 0 && (hotCrowd == 0 || hotPeriod != null),
                "--hot-crowd needs --hot-period, and can't be negative");
        require(hotPeriod == null || hotPeriod.toSeconds() > 0, "--hot-period must be at least 1s");
        require(hotPeriod == null || evenBatch == 0, "--even has no hot set for --hot-period to move");
        require(
                !stockHot || (hotPeriod == null && evenBatch == 0),
                "--stock-hot needs a fixed hot set, so neither --hot-period nor --even");
        require(surge > 0 && surge <= 1000, "--surge must be above 0 and at most 1000");
        require(
                surge == 1 || (hotPeriod == null && evenBatch == 0),
                "--surge needs a fixed hot set, so neither --hot-period nor --even");
        require(quietShare > 0 && quietShare <= 1, "--quiet-share must be above 0 and at most 1");
        require(messageBytes >= Payloads.MIN_BYTES, "--message-size must be at least " + Payloads.MIN_BYTES);
        require(
                hotClients > 0 && connections / 2 > hotClients,
                "--connections must be at least 2 more than twice --hot-clients, which must be positive");
        require(fetchWait.compareTo(requestTimeout) < 0, "--fetch-wait must be less than --request-timeout");
        require(threads > 0, "--threads must be positive");
    }

    public static void require(boolean condition, String message) {
        if (!condition) {
            throw new BenchException(message);
        }
    }
}
