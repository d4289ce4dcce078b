package quire.system;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real node processes, numbered from 1. As a JUnit extension it starts and stops by itself, and keeps
 * the nodes' logs if a test fails. A static field gives one cluster to the class, an instance field one to each test:
 *
 * <pre>
 * &#64;RegisterExtension
 * final TestCluster cluster = TestCluster.ofNodes(3).set("topics.auto.create", "true");
 * </pre>
 */
public final class TestCluster
        implements AutoCloseable, BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);
    private static final int LINES_OF_A_BUG = 12;

    private final int size;
    private final List<String> settings = new ArrayList<>();
    private boolean hasRacks;
    private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
    private final List<PortBlock> ports = new ArrayList<>();
    private int controllers = 3;
    private String javaOptions = "-Xmx512m";
    private IntFunction<Placement> placements = this::onLoopback;
    private @Nullable Path directory;
    private @Nullable SSLContext trust;
    private @Nullable Admin admin;
    private boolean sharedByClass;
    private boolean keepLogs;

    private TestCluster(int size) {
        this.size = size;
    }

    public static TestCluster ofNodes(int size) {
        return new TestCluster(size);
    }

    public TestCluster inThreeRacks() {
        hasRacks = true;
        return this;
    }

    /** Of a cluster {@link #inThreeRacks}. */
    public static String rackOf(int node) {
        return "rack" + node % 3;
    }

    /** Makes the first {@code count} nodes the founding controllers; the default is three. */
    public TestCluster controllers(int count) {
        controllers = count;
        return this;
    }

    public TestCluster set(String key, Object value) {
        settings.addAll(List.of("--set", key + "=" + value));
        return this;
    }

    public TestCluster javaOptions(String options) {
        javaOptions = options;
        return this;
    }

    /** For the health checks of nodes that are set to use TLS. */
    public TestCluster trusting(SSLContext authorities) {
        trust = authorities;
        return this;
    }

    /** Places each node, by id, somewhere other than on free loopback ports. */
    public TestCluster placedBy(IntFunction<Placement> placementOfNode) {
        placements = placementOfNode;
        return this;
    }

    /** Keeps logs and data here, rather than in a temporary directory, and leaves the logs behind. */
    public TestCluster in(Path existingDirectory) {
        directory = existingDirectory;
        keepLogs = true;
        return this;
    }

    /** Starts all nodes and waits until they are ready. */
    public TestCluster start() {
        return start(_ -> {});
    }

    /** @param operator does what the nodes need before they can be ready */
    public TestCluster start(Consumer<TestCluster> operator) {
        IntStream.rangeClosed(1, size).mapToObj(placements).forEach(this::enlist);
        try {
            startStopped();
            operator.accept(this);
            awaitReady();
        } catch (RuntimeException | AssertionError e) {
            keepLogs = true;
            close();
            throw e;
        }
        return this;
    }

    /** Starts one more node, with the next id, without waiting for it. */
    public NodeProcess addNode() {
        NodeProcess node = enlist(placements.apply(nodes.size() + 1));
        node.start();
        return node;
    }

    /** Kills it, and deletes its data. */
    public void removeLastNode() {
        NodeProcess node = nodes.removeLast();
        node.kill();
        Directories.delete(node.data());
    }

    /** The first of four ports that a node could {@linkplain NodeProcess#moveTo move to}. */
    public int sparePort() {
        ports.add(PortBlock.reserve());
        return ports.getLast().first();
    }

    public boolean sets(String key) {
        return settings.stream().anyMatch(setting -> setting.startsWith(key + "="));
    }

    public void awaitReady() {
        nodes.forEach(NodeProcess::awaitReady);
    }

    public List<NodeProcess> nodes() {
        return List.copyOf(nodes);
    }

    public NodeProcess node(int id) {
        return nodes.get(id - 1);
    }

    public List<NodeProcess> controllerNodes() {
        return nodes().subList(0, controllers);
    }

    public String bootstrap() {
        return nodes.stream().map(NodeProcess::address).collect(Collectors.joining(","));
    }

    /** Holds the nodes' logs and data; tests may put their own files here. */
    public Path directory() {
        if (directory == null) {
            directory = Directories.temporary("quire-cluster");
        }
        return directory;
    }

    /** Settings for a stock Java client of this cluster, to add to. */
    public Map<String, Object> clientSettings() {
        return Clients.settings(bootstrap());
    }

    /** A client that the cluster closes. */
    public synchronized Admin admin() {
        if (admin == null) {
            admin = Admin.create(clientSettings());
        }
        return admin;
    }

    public void createTopic(String name, int partitions) {
        var topic = new NewTopic(name, partitions, (short) 3);
        admin().createTopics(List.of(topic))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    /** Waits until a running node leads the partition. */
    public NodeProcess leaderOf(String topic, int partition) {
        return awaitRunning("the leader of " + topic + "-" + partition, () -> {
            Node leader = describe(topic, partition).leader();
            return leader == null ? -1 : leader.id();
        });
    }

    /** The nodes that hold the partition, in the order of their ids. */
    public List<NodeProcess> replicasOf(String topic, int partition) {
        return describe(topic, partition).replicas().stream()
                .map(Node::id)
                .sorted()
                .map(this::node)
                .toList();
    }

    public boolean isListedInSync(NodeProcess node, String topic, int partition) {
        return describe(topic, partition).isr().stream().anyMatch(member -> member.id() == node.id());
    }

    /** Waits until a running node leads the controller quorum. */
    public NodeProcess controllerLeader() {
        return awaitRunning(
                "the controllers' leader",
                () -> admin().describeMetadataQuorum().quorumInfo().get().leaderId());
    }

    /** Runs {@code quire ARGUMENTS --bootstrap THIS_CLUSTER}. See also {@link Distribution#run}. */
    public Processes.Result quire(String... arguments) {
        return quireWithInput("", arguments);
    }

    public Processes.Result quireWithInput(String input, String... arguments) {
        return Processes.run(
                input,
                Distribution.command(Stream.concat(Stream.of(arguments), Stream.of("--bootstrap", bootstrap()))
                        .toList()));
    }

    /** Kills all nodes at the same moment. */
    public void killAll() {
        nodes.stream()
                .filter(NodeProcess::isRunning)
                .forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly));
        nodes.forEach(NodeProcess::kill);
    }

    /** Starts the nodes that are down, without waiting for them. */
    public void startStopped() {
        nodes.stream().filter(node -> !node.isRunning()).forEach(NodeProcess::start);
    }

    @Override
    public synchronized void close() {
        if (admin != null) {
            admin.close(Duration.ZERO);
            admin = null;
        }
        killAll();
        List<String> bugs =
                nodes.stream().flatMap(TestCluster::firstBugLoggedBy).toList();
        keepLogs |= !bugs.isEmpty();
        nodes.forEach(node -> Directories.delete(node.data()));
        nodes.clear();
        ports.forEach(PortBlock::close);
        ports.clear();
        if (directory != null && keepLogs) {
            System.err.println("The nodes' logs are in " + directory);
        } else if (directory != null) {
            Directories.delete(directory);
        }
        directory = null;
        if (!bugs.isEmpty()) {
            throw new AssertionError(String.join("\n", bugs));
        }
    }

    private static Stream<String> firstBugLoggedBy(NodeProcess node) {
        return node.log()
                .lines()
                .dropWhile(line -> !line.contains("Unexpected failure on thread"))
                .limit(LINES_OF_A_BUG)
                .map(line -> node + ": " + line);
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        sharedByClass = true;
        start();
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        if (!sharedByClass) {
            start();
        }
    }

    @Override
    public void afterEach(ExtensionContext context) {
        keepLogs |= context.getExecutionException().isPresent();
        if (!sharedByClass) {
            close();
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        keepLogs |= context.getExecutionException().isPresent();
        close();
    }

    public TopicPartitionInfo describe(String topic, int partition) {
        var described = admin().describeTopics(List.of(topic))
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        return Objects.requireNonNull(described.get(topic)).partitions().get(partition);
    }

    private NodeProcess enlist(Placement placement) {
        int id = nodes.size() + 1;
        nodes.add(new NodeProcess(
                id, placement, this::nodeOptions, javaOptions, directory().resolve("node-" + id + ".log")));
        if (trust != null) {
            nodes.getLast().askOverTls(trust);
        }
        return nodes.getLast();
    }

    private List<String> nodeOptions(int id) {
        String list = controllerNodes().stream()
                .map(node -> node.id() + "@" + node.address())
                .collect(Collectors.joining(","));
        List<String> options = new ArrayList<>(List.of("--controllers", list));
        options.addAll(settings);
        if (hasRacks) {
            options.addAll(List.of("--set", "rack=" + rackOf(id)));
        }
        return options;
    }

    private Placement onLoopback(int id) {
        return new Placement("127.0.0.1", sparePort(), directory().resolve("node-" + id), List.of());
    }

    private NodeProcess awaitRunning(String role, Callable<Integer> holder) {
        var found = new AtomicReference<NodeProcess>();
        Await.until(role + " is a running node", ANSWER_LIMIT, () -> {
            int id = holder.call();
            if (id < 1) {
                return false;
            }
            found.set(node(id));
            return node(id).isRunning();
        });
        return Objects.requireNonNull(found.get());
    }
}
