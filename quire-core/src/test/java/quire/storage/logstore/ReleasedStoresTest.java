package quire.storage.logstore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.OffsetRange;
import quire.model.Piece;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.registry.EntryCodec;
import quire.registry.StateMachines;
import quire.spi.JournalStateMachine.Scope;
import quire.storage.Replica;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.checkpoint.CheckpointFiles;
import quire.storage.checkpoint.DiskRecovery;
import quire.storage.disk.RestoredMark;
import quire.storage.disk.SimulatedDisk;
import quire.storage.log.DataFile;
import quire.storage.log.StoreIdentity;
import quire.upgrade.store.ReleasedFormats;

/** The stores are those that real releases wrote, under {@code bin/save-release}. {@code UpgradeTest} reads them as clients do. */
class ReleasedStoresTest {
    private static final List<Integer> NODES = List.of(1, 2, 3);

    static Stream<String> clusters() {
        return Stream.of("00668c1-stopped", "00668c1-killed", "27be2b82-stopped", "27be2b82-killed");
    }

    static Stream<Arguments> stores() {
        return clusters().flatMap(cluster -> NODES.stream().map(node -> Arguments.of(cluster, node)));
    }

    @ParameterizedTest(name = "{0}, node {1}")
    @MethodSource("stores")
    void thePowerMayFailAtEveryStepOfAnUpgradeAndAgainAtTheNextStart(String cluster, int node) throws IOException {
        SimulatedDisk old = load(cluster, node);
        long diskId = recover(old).checkpoint().diskId();
        List<String> expected = everythingIn(open(old.copy(), node).store);
        var random = new SplittableRandom(node);
        int steps = 0;
        for (SimulatedDisk disk = old.copy(); dies(disk, node, steps); disk = old.copy()) {
            SimulatedDisk again = disk.afterPowerCut(random);
            dies(again, node, random.nextInt(++steps));
            for (SimulatedDisk found : List.of(disk.copy(), again.afterPowerCut(random))) {
                Store store = open(found, node).store;
                assertThat(store.diskId()).as("a loss would change it").isEqualTo(diskId);
                assertThat(everythingIn(store)).isEqualTo(expected);
            }
        }
        assertThat(steps).isGreaterThan(10);
    }

    @ParameterizedTest(name = "{0}, node {1}")
    @MethodSource("stores")
    void anUpgradeKeepsEveryDataFileAsItIsAndHappensOnce(String cluster, int node) throws IOException {
        SimulatedDisk old = load(cluster, node);
        SimulatedDisk disk = old.copy();

        open(disk, node).runFor(500);

        assertThat(recover(old).isUpgrade()).isTrue();
        assertThat(recover(disk).isUpgrade()).isFalse();
        assertThat(new StoreInspector(disk).verify().problems()).isEmpty();
        for (DataFile file : recover(old).files().all()) {
            int length = (int) file.length();
            assertThat(disk.read(file.name(), 0, length)).isEqualTo(old.read(file.name(), 0, length));
        }
    }

    @ParameterizedTest
    @MethodSource("clusters")
    void aBackupThatIsMarkedAsRestoredIsUpgradedWholeUnderANewDiskId(String cluster) throws IOException {
        SimulatedDisk old = load(cluster, 1);
        SimulatedDisk restored = old.copy();
        RestoredMark.put(restored);

        Store store = open(restored, 1).store;

        assertThat(store.diskId()).isNotEqualTo(recover(old).checkpoint().diskId());
        assertThat(store.finishedRun())
                .as("a clean stop proves nothing any more")
                .isZero();
        assertThat(everythingIn(store))
                .containsAll(everythingIn(open(old.copy(), 1).store).stream()
                        .filter(line -> !line.startsWith("run "))
                        .toList());
        assertThat(RestoredMark.isIn(restored.list())).isFalse();
    }

    /** One replica's checkpoint holds an entry that another has yet to replay. */
    @ParameterizedTest
    @ValueSource(strings = {"00668c1-killed", "27be2b82-killed"})
    void aStoreComesToTheSameStatesFromEachOfItsEarlierCheckpoints(String cluster) throws IOException {
        for (int node : NODES) {
            SimulatedDisk old = load(cluster, node);
            Map<Integer, String> expected = statesIn(old);
            List<Integer> ends = checkpointEnds(old);
            assertThat(ends).hasSizeGreaterThan(3);
            for (int end : ends) {
                assertThat(statesIn(withCheckpointsCutAt(old, end))).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("clusters")
    void replicasThatWereUpgradedApartAgreeAtTheSamePosition(String cluster) throws IOException {
        List<Store> stores = new ArrayList<>();
        for (int node : NODES) {
            stores.add(open(load(cluster, node), node).store);
        }
        for (int journal : stores.getFirst().journals()) {
            List<Replica> replicas =
                    stores.stream().map(store -> store.replica(journal)).toList();
            long committed =
                    replicas.stream().mapToLong(Replica::committedEnd).max().orElseThrow();
            List<Replica> reaching = replicas.stream()
                    .filter(replica -> replica.end() >= committed)
                    .toList();
            reaching.forEach(replica -> replica.commit(committed));

            assertThat(reaching).hasSizeGreaterThan(1).allMatch(replica -> replica.applyFailure() == null);
            assertThat(reaching.stream()
                            .map(replica -> describe(replica.state()))
                            .distinct())
                    .as("journal %d", journal)
                    .hasSize(1);
        }
    }

    /** The log is cut just after each, as a kill would have left it. */
    @ParameterizedTest
    @ValueSource(strings = {"00668c1-killed", "27be2b82-killed"})
    void anUncommittedEntryOfARetiredKindOutlastsTheUpgradeAndThenCommits(String cluster) throws IOException {
        SimulatedDisk whole = load(cluster, 1);
        SimulatedDisk old = withCheckpointsCutAt(whole, checkpointEnds(whole).getFirst());
        Set<String> kinds = new HashSet<>();
        for (StoreInspector.Item item : itemsIn(old)) {
            String kind = item.detail().replaceFirst("(?s)^entry=\\d+ epoch=\\d+ (\\w+)\\[.*", "$1");
            if (kind.matches("ContinuePieces|ExpireProducers|RestoreProducer") && kinds.add(kind)) {
                SimulatedDisk disk = endingAfter(old, item);
                open(disk, 1);
                Replica replica = open(disk.copy(), 1).store.replica(item.journal());

                assertThat(replica.committedEnd()).isLessThan(replica.end());
                assertThat(item.detail())
                        .contains(replica.entry(replica.end() - 1).payload().toString());
                replica.commit(replica.end());
                assertThat(replica.applyFailure()).isNull();
            }
        }
        assertThat(kinds).contains("ContinuePieces", "ExpireProducers").hasSize(cluster.startsWith("00668c1") ? 2 : 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"00668c1-killed", "27be2b82-killed"})
    void theSavedLogsHoldCopiedStatesToo(String cluster) throws IOException {
        assertThat(itemsIn(load(cluster, 3)))
                .extracting(StoreInspector.Item::kind)
                .contains("COPY", "INSTALL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"00668c1-killed", "27be2b82-killed"})
    void damageToAnOldStateOrEntryIsOnlyEverMalformed(String cluster) throws IOException {
        SimulatedDisk old = load(cluster, 3);
        int version = recover(old).checkpoint().identity().formatVersion();
        var random = new SplittableRandom(1);
        int refused = 0;
        for (StoreInspector.Item item : itemsIn(old)) {
            boolean isState = item.kind().equals("INSTALL");
            int skipped =
                    isState ? 33 : 29; // The record's header, its committed end, a transfer's number and a length.
            for (int i = 0; i < 30 && (isState || item.kind().equals("CONTROL")); i++) {
                ByteBuffer bytes = old.read(item.file(), item.position() + skipped, item.bytes() - skipped);
                bytes.put(random.nextInt(Math.min(bytes.limit(), 400)), (byte) random.nextInt());
                try {
                    var _ = isState ? new ReleasedFormats().state(version, bytes) : new ReleasedFormats().entry(bytes);
                } catch (MalformedException _) {
                    refused++;
                }
            }
        }
        assertThat(refused).isPositive();
    }

    /** Of its 13 messages, the third has 5 MiB. That release restarted just after the last, and kept only two. */
    @Test
    void theMessagesThatAReleaseGaveUpAtALargeBatchComeBackThoughThePowerFailsAtAnyStep() throws IOException {
        SimulatedDisk old = load("0.2.0-large-batch-given-up", 1);
        var random = new SplittableRandom(1);
        int steps = 0;
        for (SimulatedDisk disk = old.copy(); dies(disk, 1, steps++); disk = old.copy()) {
            Store store = open(disk.afterPowerCut(random), 1).store;
            List<Replica> replicas =
                    store.journals().stream().map(store::replica).toList();
            replicas.forEach(replica -> replica.commit(replica.end()));

            assertThat(replicas.stream().flatMap(replica -> replica.state().partitions().stream()))
                    .extracting(Partition::nextOffset)
                    .containsExactlyInAnyOrder(7L, 6L);
            assertThat(everythingIn(store)).anyMatch(line -> line.startsWith("piece "));
        }
        assertThat(steps).isGreaterThan(10);
    }

    @Test
    void aFormatThatNoReleaseWroteIsRefused() {
        for (int version : new int[] {5, 7, 10}) {
            assertThatThrownBy(() -> StoreIdentity.read(new ByteReader(new StoreIdentity(version, 1, 1).encode())))
                    .hasMessageContaining("storage format " + version);
        }
    }

    /** Through the opening, and on until the old checkpoints are deleted. */
    private static boolean dies(SimulatedDisk disk, int node, int allowedChanges) {
        disk.failAfter(allowedChanges);
        try {
            RunningStore running = open(disk, node);
            running.runFor(500);
            return !running.failures.isEmpty();
        } catch (IOException _) {
            return true;
        }
    }

    private static List<String> everythingIn(Store store) throws IOException {
        List<String> lines = new ArrayList<>(List.of("cluster " + store.clusterId(), "run " + store.finishedRun()));
        for (int journal : store.journals().stream().sorted().toList()) {
            Replica replica = store.replica(journal);
            lines.add("journal " + journal + " " + describe(replica.state()).hashCode());
            LongStream.range(replica.committedEnd(), replica.end())
                    .forEach(position -> lines.add(hex(new ByteWriter()
                            .struct(replica.entry(position), EntryCodec::write)
                            .toArray())));
            for (Partition piece : replica.state().partitions()) {
                int hash = 0;
                for (long offset = piece.startOffset(); offset < piece.nextOffset(); ) {
                    List<CommittedBatch> batches =
                            replica.read(new OffsetRange(piece.id(), offset, piece.nextOffset()), 1 << 20);
                    for (CommittedBatch batch : batches) {
                        hash = 31 * hash + Arrays.hashCode(batch.bytes().array());
                    }
                    offset = batches.getLast().endOffset();
                }
                lines.add("piece " + piece.id() + " " + hash);
            }
        }
        return lines.stream().sorted().toList();
    }

    /** Its encoding would do, but that has the partitions in no particular order. */
    private static String describe(JournalState state) {
        var out = new ByteWriter()
                .int64(state.position())
                .int64(state.timeMillis())
                .int32(state.format());
        state.metadataSeen().write(out);
        LongStream.rangeClosed(0, state.position()).forEach(end -> out.int32(state.epochBefore(end)));
        state.partitions().stream()
                .sorted(Comparator.comparingLong(Partition::id))
                .forEach(piece -> {
                    out.int64(piece.id()).int64(piece.bornMillis()).int64(piece.bytesEver());
                    out.struct(piece.piece(), Piece::write).struct(piece.asSealedPiece(0), SealedPiece::write);
                });
        StateMachines.ALL.forEach(type -> state.machine(type).write(out, Scope.WHOLE));
        return hex(out.toArray());
    }

    private static Map<Integer, String> statesIn(SimulatedDisk disk) throws IOException {
        DiskRecovery recovery = recover(disk);
        assertThat(recovery.losses()).isEmpty();
        Map<Integer, String> states = new TreeMap<>();
        recovery.tails().forEach(tail -> {
            // A checkpoint may know of a commit that no later record mentions.
            tail.commit(tail.end(), _ -> {});
            states.put(tail.contents().journal(), describe(tail.contents().state()));
        });
        return states;
    }

    private static List<StoreInspector.Item> itemsIn(SimulatedDisk disk) throws IOException {
        List<StoreInspector.Item> items = new ArrayList<>();
        new StoreInspector(disk).dump(items::add);
        return items;
    }

    private static List<Integer> checkpointEnds(SimulatedDisk disk) throws IOException {
        String name = checkpointsOn(disk).getFirst();
        ByteBuffer frames =
                disk.read(name, 0, requireNonNull(disk.list().get(name)).intValue());
        List<Integer> ends = new ArrayList<>();
        for (int at = 0; at < frames.limit(); at = ends.getLast()) {
            ends.add(at + 8 + frames.getInt(at + 4));
        }
        return ends;
    }

    private static List<String> checkpointsOn(SimulatedDisk disk) {
        return disk.list().keySet().stream()
                .filter(CheckpointFiles::isCheckpoint)
                .toList();
    }

    private static SimulatedDisk withCheckpointsCutAt(SimulatedDisk disk, int length) {
        SimulatedDisk copy = disk.copy();
        checkpointsOn(copy).forEach(name -> copy.truncate(name, length));
        return copy;
    }

    private static SimulatedDisk endingAfter(SimulatedDisk disk, StoreInspector.Item last) throws IOException {
        SimulatedDisk copy = disk.copy();
        copy.truncate(last.file(), last.position() + last.bytes());
        for (String name : disk.list().keySet()) {
            if (name.endsWith(".log") && name.compareTo(last.file()) > 0) {
                copy.delete(name);
            }
        }
        return copy;
    }

    private static DiskRecovery recover(SimulatedDisk disk) throws IOException {
        return new DiskRecovery(disk, -1, List.of(), new ReleasedFormats());
    }

    private static RunningStore open(SimulatedDisk disk, int node) throws IOException {
        int hour = 3_600_000;
        var config = new StoreConfig(node, 1 << 20, 256 << 10, 1 << 20, 1 << 20, hour, hour, Long.MAX_VALUE);
        return new RunningStore(disk, config, new SplittableRandom(1));
    }

    private static SimulatedDisk load(String cluster, int node) throws IOException {
        var disk = new SimulatedDisk();
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/releases", cluster + ".zip"));
                Stream<Path> files = Files.list(zip.getPath("node-" + node, "store"))) {
            for (Path file : files.sorted().toList()) {
                String name = String.valueOf(file.getFileName());
                disk.create(name);
                disk.write(name, 0, ByteBuffer.wrap(Files.readAllBytes(file)));
                disk.sync(name);
            }
        }
        disk.syncDirectory();
        return disk;
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }
}
