package quire.quorum;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Address;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.VoterIdentity;
import quire.quorum.roster.NodeKnowledge;
import quire.quorum.transport.QuorumFrame;

/** Real voters, numbered from 1, with real files and sockets, in this process. */
public final class Voters implements AutoCloseable {
    private static final long PATIENCE_SECONDS = 30;
    /** Below the range from which the kernel takes ports for outgoing connections, so that a stopped voter keeps its own. */
    private static final int FIRST_PORT = 21_000;

    private static final int PORTS = 1000;
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORTS));

    private record Running(RatisQuorum quorum, Ledger ledger) {}

    final Map<Integer, String> fatalities = new ConcurrentHashMap<>();
    private final Path root;
    private final int[] ports;
    private final int founders;
    private volatile long clusterId;
    private volatile boolean haveMoved;
    private volatile List<QuorumConfig.Voter> recorded = List.of();
    private final Map<Integer, Running> running = new ConcurrentHashMap<>();
    private final List<String> acknowledged = new ArrayList<>();
    private @Nullable Switchboard switchboard;
    private int snapshotPadding;
    private Duration scrubInterval = Duration.ofMinutes(5);

    public Voters(Path root, int count) {
        this(root, count, count);
    }

    /** The nodes after the founders begin with no seat. */
    Voters(Path root, int founders, int count) {
        this.founders = founders;
        this.root = root;
        ports = IntStream.range(0, count).map(unused -> freePort()).toArray();
    }

    /** Call before starting any voter. */
    Switchboard throughSwitchboard() throws IOException {
        switchboard = new Switchboard(id -> ports[id - 1]);
        return switchboard;
    }

    /** As when a lost voter's address is given to another cluster's. Call before starting that one. */
    void takeAddress(int id, Voters from) {
        ports[id - 1] = from.ports[id - 1];
    }

    /** Gives every node a new address, which the others hear of as they would through their seeds. Call while none runs. */
    void moveAll() {
        Arrays.setAll(ports, _ -> freePort());
        haveMoved = true;
    }

    /** Has every node's metadata name these as the controllers. */
    void recordControllers(int... ids) {
        recorded = QuorumConfig.Voter.all(addressesOf(ids));
    }

    void padSnapshots(int bytes) {
        snapshotPadding = bytes;
    }

    void scrubAllTheTime() {
        scrubInterval = Duration.ZERO;
    }

    public int[] all() {
        return IntStream.rangeClosed(1, ports.length).toArray();
    }

    int[] allBut(int... excluded) {
        return Arrays.stream(all())
                .filter(id -> Arrays.stream(excluded).noneMatch(other -> other == id))
                .toArray();
    }

    public QuorumConfig config(int id, OptionalLong knownClusterId) {
        List<QuorumConfig.Voter> seeds = IntStream.rangeClosed(1, founders)
                .mapToObj(other -> addressOf(other, id))
                .toList();
        return new QuorumConfig(addressOf(id, id), disk(id), "127.0.0.1", seeds, knownClusterId, scrubInterval, null);
    }

    private QuorumConfig.Voter addressOf(int id, int seenFrom) {
        return new QuorumConfig.Voter(
                id, "127.0.0.1", id == seenFrom || switchboard == null ? ports[id - 1] : switchboard.port());
    }

    /** The least that a node can know: a broker its cluster, and a founder nothing. */
    private NodeKnowledge knowledgeOf(int id) {
        return new NodeKnowledge() {
            @Override
            public long clusterId() {
                return id > founders ? clusterId : 0;
            }

            @Override
            public List<QuorumConfig.Voter> controllers() {
                return recorded;
            }

            @Override
            public Optional<QuorumConfig.Voter> advertised(int node) {
                return haveMoved ? Optional.of(addressOf(node, id)) : Optional.empty();
            }

            @Override
            public Optional<QuorumConfig.Voter> registered(int node) {
                return Optional.empty();
            }
        };
    }

    SortedMap<Integer, Address> addressesOf(int... ids) {
        SortedMap<Integer, Address> addresses = new TreeMap<>();
        Arrays.stream(ids)
                .forEach(id -> addresses.put(
                        id, Address.ofQuorumPort("127.0.0.1", addressOf(id, 0).port())));
        return addresses;
    }

    CompletableFuture<Void> propose(int... ids) {
        return quorum(leader()).changeVoters(addressesOf(ids));
    }

    /** Returns once those of them that run agree. */
    void changeTo(int... ids) {
        Set<Integer> wanted = Arrays.stream(ids).boxed().collect(Collectors.toSet());
        await("the voters to be " + wanted, () -> {
            boolean isDone = quorum(leader()).voters().keySet().equals(wanted);
            if (!isDone) {
                succeeds(propose(ids));
            }
            return isDone;
        });
        await(
                "the newcomers' seats",
                () -> wanted.stream()
                        .filter(this::isRunning)
                        .allMatch(id -> quorum(id).voters().keySet().equals(wanted)));
        awaitAgreement();
    }

    public void start(int... ids) throws IOException {
        for (int id : ids) {
            startKnowing(id, OptionalLong.empty());
        }
    }

    void startKnowing(int id, OptionalLong clusterId) throws IOException {
        Ledger ledger = new Ledger(snapshotPadding);
        RatisQuorum quorum =
                RatisQuorum.start(config(id, clusterId), knowledgeOf(id), ledger, why -> fatalities.put(id, why));
        running.put(id, new Running(quorum, ledger));
    }

    /** Starts them all, and returns the leader once all hold a first command. */
    public int found() throws IOException {
        start(all());
        commit("founded");
        clusterId = ledger(leader()).clusterId;
        awaitAgreement();
        return leader();
    }

    public void stop(int... ids) {
        Arrays.stream(ids)
                .mapToObj(id -> requireNonNull(running.remove(id)).quorum())
                .map(quorum -> CompletableFuture.runAsync(quorum::close, task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    void stopWithVoucher(int id) {
        requireNonNull(running.remove(id)).quorum().closeWithVoucher();
    }

    /** Founds the quorum, and has its leader store two commands that reach nobody else. Returns that leader. */
    public int foundWithTwoUncommitted(int padding) throws IOException {
        Switchboard links = throughSwitchboard();
        int leader = found();
        links.route(
                frame -> frame.kind() == QuorumFrame.Kind.APPEND ? Switchboard.Fate.STALL : Switchboard.Fate.DELIVER);
        quorum(leader).append(Ledger.command("first", padding));
        quorum(leader).append(Ledger.command("second", padding));
        await("both to be stored", () -> holds(leader, "second" + " ".repeat(padding)));
        return leader;
    }

    private boolean holds(int id, String text) {
        try {
            return Files.readString(files(id, "log_inprogress").getLast(), StandardCharsets.ISO_8859_1)
                    .contains(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isRunning(int id) {
        return running.containsKey(id);
    }

    RatisQuorum quorum(int id) {
        return requireNonNull(running.get(id)).quorum();
    }

    Ledger ledger(int id) {
        return requireNonNull(running.get(id)).ledger();
    }

    QuorumStatus status(int id) {
        return quorum(id).status();
    }

    /** The one that claims the latest term. */
    OptionalInt currentLeader() {
        long latest = 0;
        OptionalInt leader = OptionalInt.empty();
        for (var voter : running.entrySet()) {
            long term = voter.getValue().ledger().leadingTerm;
            if (term > latest) {
                latest = term;
                leader = OptionalInt.of(voter.getKey());
            }
        }
        return leader;
    }

    int leader() {
        int[] leader = {0};
        await("a leader", () -> (leader[0] = currentLeader().orElse(0)) != 0);
        return leader[0];
    }

    public void commit(String name) {
        commit(name, 0);
    }

    /** Retries through changes of leader, so the command may be applied more than once. */
    public void commit(String name, int padding) {
        await(name + " to commit", () -> succeeds(quorum(leader()).append(Ledger.command(name, padding))));
        acknowledged.add(name);
    }

    static boolean succeeds(CompletableFuture<Void> call) {
        return call.handle((nothing, failure) -> failure == null)
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Waits until every running voter may vote and has the same state, which must hold all that was acknowledged. */
    public void awaitAgreement() {
        await("agreement", () -> {
            List<String> names = ledger(leader()).names();
            return running.values().stream()
                    .filter(voter -> voter.quorum().hasSeat())
                    .allMatch(voter -> voter.quorum().status().mayVote()
                            && voter.ledger().names().equals(names));
        });
        assertThat(ledger(leader()).names()).containsSubsequence(acknowledged);
        // Until a new voter has noted that it is whole, a restart would find it still new.
        await(
                "all to be whole",
                () -> running.keySet().stream()
                        .filter(id -> quorum(id).hasSeat())
                        .allMatch(this::isKept));
    }

    public void forgetAcknowledged(String name) {
        acknowledged.remove(name);
    }

    void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                StringBuilder state = new StringBuilder("Gave up waiting for " + what);
                running.forEach((id, voter) ->
                        state.append("\n" + id + ": " + voter.quorum().status()));
                throw new AssertionError(state);
            }
            LockSupport.parkNanos(5_000_000);
        }
    }

    /** Watches for longer than the longest election timeout, twice over. */
    static void staysTrue(String what, BooleanSupplier condition) {
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2500);
        while (System.nanoTime() < end) {
            assertThat(condition.getAsBoolean()).as(what).isTrue();
            LockSupport.parkNanos(5_000_000);
        }
    }

    Path disk(int id) {
        return root.resolve("voter-" + id);
    }

    public List<Path> files(int id, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(disk(id))) {
            return files.filter(Files::isRegularFile)
                    .filter(file -> !file.startsWith(disk(id).resolve("damaged")))
                    .filter(file -> String.valueOf(file.getFileName()).startsWith(prefix))
                    .sorted()
                    .toList();
        }
    }

    /** Works on a running voter too, as a careless backup would. */
    Path copyDisk(int id) throws IOException {
        Path copy = Files.createTempDirectory(root, "copy");
        try {
            for (Path file : files(id, "")) {
                Path target = copy.resolve(disk(id).relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target);
            }
            return copy;
        } catch (NoSuchFileException | UncheckedIOException _) {
            return copyDisk(id); // The voter renamed a file meanwhile.
        }
    }

    void replaceDisk(int id, Path copy) throws IOException {
        wipe(id);
        Files.move(copy, disk(id));
    }

    void wipe(int id) throws IOException {
        FileUtils.deleteFully(disk(id));
    }

    private boolean isKept(int id) {
        try {
            return VoterIdentity.load(disk(id)).orElseThrow().disk() == DiskState.KEPT;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int freePort() {
        while (true) {
            try (ServerSocket probe = new ServerSocket(FIRST_PORT + NEXT_PORT.incrementAndGet() % PORTS)) {
                return probe.getLocalPort();
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
    }

    @Override
    public void close() throws IOException {
        stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
        if (switchboard != null) {
            switchboard.close();
        }
    }
}
