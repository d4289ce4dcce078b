package quire.system.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.system.NodeProcess;
import quire.system.Placement;
import quire.system.PortBlock;
import quire.system.Processes;
import quire.system.TestBucket;
import quire.system.TestCluster;

/** A cluster, with whatever equipment its faults need fitted to each node. */
final class Testbed implements AutoCloseable {
    /** Holds the disks and namespaces; it can be deleted once the sandbox has ended. */
    static final String FOLDER = "testbed";

    final TestCluster cluster;

    private final Path directory;
    private final @Nullable TestNetwork network;
    private final @Nullable FlushHook flushHook;
    private final Map<Integer, LoopDisk> disks = new HashMap<>();
    private final Map<Integer, Placement> placements = new HashMap<>();
    private final @Nullable TestBucket bucket;
    private final boolean ownDisks;
    private final List<PortBlock> ports = new ArrayList<>();
    private IntFunction<String> hosts = _ -> "127.0.0.1";

    Testbed(TestCluster cluster, Path directory, Set<Equipment> equipment) throws IOException {
        this.directory = Files.createDirectories(directory.resolve(FOLDER));
        if (Sandbox.isInside()) {
            Processes.run("ip", "link", "set", "lo", "up").checked();
        }
        network = equipment.contains(Equipment.NETWORK) ? new TestNetwork(this.directory) : null;
        flushHook = equipment.contains(Equipment.FLUSH_HOOK) ? new FlushHook(this.directory) : null;
        ownDisks = equipment.contains(Equipment.OWN_DISKS);
        this.cluster = cluster.in(directory);
        bucket = equipment.contains(Equipment.BUCKET)
                ? new TestBucket(this.directory.resolve("bucket"), network == null ? "127.0.0.1" : TestNetwork.CLIENTS)
                : null;
        if (bucket != null) {
            bucket.configure(cluster, "faults", 2, 20);
        }
        if (network != null) {
            cluster.set("auth", "none");
        }
    }

    /** Nodes with consecutive ids then share a loopback address. Not with {@link Equipment#NETWORK}, which gives each its own. */
    void shareMachines(int nodesPerMachine) {
        hosts = node -> "127.0.0." + Math.ceilDiv(node, nodesPerMachine);
    }

    void start() {
        cluster.placedBy(node -> placements.computeIfAbsent(node, this::place)).start();
    }

    TestNetwork network() {
        return Objects.requireNonNull(network);
    }

    TestBucket bucket() {
        return Objects.requireNonNull(bucket);
    }

    FlushHook flushHook() {
        return Objects.requireNonNull(flushHook);
    }

    LoopDisk disk(NodeProcess node) {
        return Objects.requireNonNull(disks.get(node.id()));
    }

    Path diskCopy(NodeProcess node) {
        return directory.resolve("copy-" + node.id());
    }

    @Override
    public void close() {
        cluster.close();
        if (bucket != null) {
            bucket.close();
        }
        disks.values().forEach(LoopDisk::discard);
        ports.forEach(PortBlock::close);
    }

    private Placement place(int node) {
        Path disk = directory.resolve("disk-" + node);
        if (ownDisks) {
            disks.put(node, new LoopDisk(disk));
        }
        List<String> wrapper = new ArrayList<>(network == null ? List.of() : network.connect(node));
        if (flushHook != null) {
            wrapper.addAll(flushHook.wrapper(node));
        }
        if (network != null) {
            return new Placement(TestNetwork.host(node), TestNetwork.PORT, disk.resolve("data"), wrapper);
        }
        ports.add(PortBlock.reserve());
        return new Placement(hosts.apply(node), ports.getLast().first(), disk.resolve("data"), wrapper);
    }
}
