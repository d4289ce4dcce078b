package quire.system.upgrade;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import quire.system.Await;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.MoveClient;
import quire.system.NodeProcess;
import quire.system.TestBucket;
import quire.system.TestCluster;

/** Has a release write some of everything that it stores, and keeps that as two {@link SavedCluster}s: one stopped, one killed. A third leaves a {@link SavedBucket}. */
public final class SaveReleaseCommand {
    public static final String ORDERS = "acme.orders";
    public static final String MOVED = "acme.moved";
    public static final String CROWDED = "acme.crowded";

    /** Its producer is crowded out of the table. */
    public static final SentBatch FORGOTTEN = new SentBatch(CROWDED, 0, 1001, 0);

    /** More than one of so many journals remembers on such a heap. */
    private static final int CROWD = 700;

    private static final int JOURNALS = 120;
    private static final int UPLOAD_SECONDS = 3;
    private static final String SMALL_HEAP = "-Xmx128m";
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private final TestCluster cluster;
    private final List<String> batches = new ArrayList<>();
    private int round;

    private SaveReleaseCommand(TestCluster cluster) {
        this.cluster = cluster;
    }

    public static void main(String[] arguments) throws IOException, ExecutionException, InterruptedException {
        if (arguments.length != 2) {
            System.err.println("usage: bin/save-release RELEASE PATH/TO/ITS/bin/quire");
            System.exit(2);
        }
        Distribution.useLauncher(Path.of(arguments[1]).toAbsolutePath());
        for (boolean kills : List.of(false, true)) {
            var saved = new SavedCluster(arguments[0] + (kills ? "-killed" : "-stopped"));
            if (saved.exists()) {
                continue;
            }
            try (var cluster = TestCluster.ofNodes(3)
                    .javaOptions(SMALL_HEAP)
                    .set("journals", JOURNALS)
                    .start()) {
                new SaveReleaseCommand(cluster).run(kills);
                saved.saveFrom(cluster.directory());
            }
        }
        var saved = new SavedBucket(arguments[0]);
        if (!saved.archive().exists()) {
            Path server = Directories.temporary("quire-bucket");
            try (var bucket = new TestBucket(server, "127.0.0.1");
                    var cluster = bucket.configure(
                                    TestCluster.ofNodes(3).set("journals", 9), SavedBucket.PREFIX, UPLOAD_SECONDS, 1)
                            .start()) {
                saved.saveFrom(server, new SaveReleaseCommand(cluster).fillBucket());
            }
        }
    }

    /** Returns what clients could read at the end. */
    private List<String> fillBucket() throws IOException, ExecutionException, InterruptedException {
        createTenants();
        cluster.createTopic(ORDERS, 3);
        cluster.createTopic(MOVED, 1);
        writeEverywhere();
        new FeatureSamples(cluster).write();
        new SqsSamples(cluster).write();
        writeEverywhere();
        List<String> contents = ClusterContents.of(cluster);
        Await.sleep(Duration.ofSeconds(4 * UPLOAD_SECONDS));
        cluster.killAll();
        return contents;
    }

    /** A killed cluster's logs reach back to their start, so that every old entry can be replayed. A stopped one's are rewritten. */
    private void run(boolean kills) throws IOException, ExecutionException, InterruptedException {
        createTenants();
        makeTheControllersTakeASnapshot();
        cluster.createTopic(ORDERS, 3);
        cluster.createTopic(MOVED, 1);
        cluster.createTopic(CROWDED, 1);
        cluster.quire("topic", "alter", ORDERS, "--set", "retention.bytes=123456789")
                .checked();
        cluster.quire("tenant", "quota", "acme", "partitions=77", "bytes-out=9000000")
                .checked();
        writeEverywhere();
        crowdOutProducers();
        new FeatureSamples(cluster).write();
        new SqsSamples(cluster).write();
        if (!kills) {
            eraseATopic();
        }
        saveUsage(SavedCluster.EARLIER_USAGE);
        haveOneNodeCopyWhatItMissed();
        writeEverywhere();
        Files.write(cluster.directory().resolve(SavedCluster.CONTENTS), ClusterContents.of(cluster));
        Files.write(cluster.directory().resolve(SavedCluster.BATCHES), batches);
        saveUsage(SavedCluster.USAGE);
        if (kills) {
            cluster.killAll();
        } else {
            cluster.nodes().forEach(NodeProcess::terminate);
        }
    }

    /** Each login's password is its name and "-password". */
    private void createTenants() {
        for (String tenant : List.of("acme", "dormant", "gone")) {
            cluster.quireWithInput(
                            tenant + "-password\n", "tenant", "create", tenant, "--full-names", "--password-stdin")
                    .checked();
        }
        for (String login : List.of("acme.second", "acme.revoked")) {
            cluster.quireWithInput(login + "-password\n", "tenant", "rotate", login, "--password-stdin")
                    .checked();
        }
        cluster.quire("tenant", "revoke", "acme.revoked").checked();
        cluster.quire("tenant", "suspend", "dormant").checked();
        cluster.quire("tenant", "delete", "gone").checked();
        cluster.quire("tenant", "quota", "*", "groups=55").checked();
    }

    /** That takes 4 MiB of commits. */
    private void makeTheControllersTakeASnapshot() throws ExecutionException, InterruptedException {
        List<String> names = IntStream.range(0, 100)
                .mapToObj(number -> "filler." + "x".repeat(230) + number)
                .toList();
        cluster.admin()
                .createTopics(names.stream()
                        .map(name -> new NewTopic(name, 1, (short) 3))
                        .toList())
                .all()
                .get();
        for (int step = 0; !cluster.nodes().stream().allMatch(SaveReleaseCommand::hasSnapshot); step++) {
            var change = new AlterConfigOp(
                    new ConfigEntry("retention.ms", "" + (86_400_000 + step)), AlterConfigOp.OpType.SET);
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            names.forEach(name -> changes.put(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change)));
            cluster.admin().incrementalAlterConfigs(changes).all().get();
        }
        cluster.admin().deleteTopics(names).all().get();
    }

    private static boolean hasSnapshot(NodeProcess node) {
        try (Stream<Path> files = Files.walk(node.data().resolve("controller"))) {
            return files.anyMatch(file -> file.toString().contains("/snapshot."));
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return false;
        }
    }

    /** Each round moves a partition between its writes, deletes some messages and commits offsets. */
    private void writeEverywhere() throws ExecutionException, InterruptedException {
        int sequence = 2 * round++ * SentBatch.MESSAGES;
        List<SentBatch> firsts = List.of(
                new SentBatch(ORDERS, 0, 1, sequence),
                new SentBatch(ORDERS, 1, 1, sequence),
                new SentBatch(MOVED, 0, 1, sequence),
                new SentBatch(MOVED, 0, 2, sequence));
        firsts.forEach(this::send);
        send(new SentBatch(MOVED, 0, 10 + round, 0));
        move(MOVED);
        firsts.forEach(first -> send(first.next()));
        var before = RecordsToDelete.beforeOffset(SentBatch.MESSAGES);
        cluster.admin()
                .deleteRecords(Map.of(new TopicPartition(ORDERS, 1), before, new TopicPartition(MOVED, 0), before))
                .all()
                .get();
        var committed = new OffsetAndMetadata(sequence + 3, "round " + round);
        for (String group : List.of("acme.billing", "acme.round-" + round)) {
            cluster.admin()
                    .alterConsumerGroupOffsets(
                            group,
                            Map.of(new TopicPartition(ORDERS, 0), committed, new TopicPartition(MOVED, 0), committed))
                    .all()
                    .get();
        }
    }

    private void send(SentBatch batch) {
        batches.add(batch + "=" + batch.send(cluster));
    }

    private void crowdOutProducers() {
        for (int producer = 0; producer < CROWD; producer++) {
            var batch = new SentBatch(CROWDED, 0, 1000 + producer, 0);
            if (batch.equals(FORGOTTEN) || producer == CROWD - 1) {
                send(batch);
            } else {
                batch.send(cluster);
            }
        }
        send(new SentBatch(CROWDED, 0, 1000, SentBatch.MESSAGES));
        move(CROWDED);
    }

    private void move(String topic) {
        var moves = new MoveClient(cluster.node(1).httpAddress(), LIMIT);
        int from = moves.routes(topic).getFirst().journal();
        int to = moves.journals().stream()
                .filter(journal -> journal.isQuiet() && journal.canReceive() && journal.id() != from)
                .skip(round)
                .findFirst()
                .orElseThrow()
                .id();
        Await.until(topic + " has moved", LIMIT, () -> moves.move(topic, List.of(0), to));
    }

    /** It is so large a part of its segments that they are rewritten as sorted files. */
    private void eraseATopic() throws ExecutionException, InterruptedException {
        cluster.createTopic("acme.erased", 1);
        cluster.quireWithInput(("x".repeat(999) + "\n").repeat(2000), "produce", "acme.erased")
                .checked();
        cluster.admin().deleteTopics(List.of("acme.erased")).all().get();
        for (NodeProcess node : cluster.nodes()) {
            Await.until(node + " has a sorted file", LIMIT.multipliedBy(3), () -> {
                String[] sorted = node.data().resolve("store").toFile().list((_, name) -> name.endsWith(".sorted"));
                return sorted != null && sorted.length > 0;
            });
        }
    }

    /** Restarted leaders can't feed it their old entries, so its log gets copies and whole states. */
    private void haveOneNodeCopyWhatItMissed() {
        cluster.node(3).terminate();
        send(new SentBatch(ORDERS, 2, 3, 0));
        send(new SentBatch(MOVED, 0, 3, 0));
        send(new SentBatch(CROWDED, 0, 3, 0));
        cluster.nodes().subList(0, 2).forEach(NodeProcess::terminate);
        cluster.startStopped();
        cluster.awaitReady();
        Await.until(
                "all replicas are in sync", LIMIT, () -> cluster.quire("health").exitCode() == 0);
    }

    private void saveUsage(String name) throws IOException {
        Files.writeString(
                cluster.directory().resolve(name),
                cluster.quire("tenant", "usage", "--json").checked());
    }
}
