package quire.upgrade;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.Address;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.node.disk.DataFolder;
import quire.quorum.disk.ChecksummedFile;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.VoterDisk;
import quire.quorum.disk.VoterIdentity;
import quire.storage.disk.FileDisk;
import quire.storage.disk.RestoredMark;

class ControllerUpgradeTest {
    private static final Path SAVED = Path.of("../quire-core/src/test/resources/releases/00668c1-killed.zip");
    private static final int HEADER_BYTES = 8;

    private final Path store;
    private final Path voter;
    /** In the order in which they are converted. */
    private final List<Path> files;

    private final List<byte[]> old;

    ControllerUpgradeTest(@TempDir Path data) throws IOException {
        store = data.resolve("store");
        voter = data.resolve("controller");
        try (FileSystem zip = FileSystems.newFileSystem(SAVED);
                Stream<Path> paths = Files.walk(zip.getPath("node-1/controller"))) {
            for (Path path : paths.toList()) {
                Files.copy(
                        path,
                        data.resolve(zip.getPath("node-1").relativize(path).toString()));
            }
        }
        files = List.of(VoterDisk.snapshots(voter).files().getFirst(), VoterIdentity.fileIn(voter));
        old = List.of(Files.readAllBytes(files.getFirst()), Files.readAllBytes(files.getLast()));
    }

    /** Each file is replaced by a rename, so a crash leaves some converted, and perhaps a part of the next under another name. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anUpgradeThatWasCutShortAfterAnyFileIsFinishedAtTheNextStart(int converted) throws IOException {
        ControllerUpgrade.run(store, voter);
        for (int i = converted; i < files.size(); i++) {
            Files.write(files.get(i), old.get(i));
            Files.write(files.get(i).resolveSibling("writing.tmp"), Arrays.copyOf(old.get(i), 11));
        }

        ControllerUpgrade.run(store, voter);

        for (int i = 0; i < files.size(); i++) {
            assertThat(ChecksummedFile.read(files.get(i)).orElseThrow())
                    .isEqualTo(Arrays.copyOfRange(old.get(i), HEADER_BYTES, old.get(i).length));
        }
        assertThat(VoterIdentity.load(voter).orElseThrow().nodeId()).isEqualTo(1);
    }

    @Test
    void theVotersFileStaysOldIfASnapshotCannotBeConverted() throws IOException {
        Files.createDirectories(files.getFirst().resolveSibling("writing.tmp/in-the-way"));

        assertThatThrownBy(() -> ControllerUpgrade.run(store, voter)).isInstanceOf(IOException.class);

        assertThat(files.getLast()).hasBinaryContent(old.getLast());
    }

    @Test
    void aDamagedSnapshotIsNotGivenASoundChecksum() throws IOException {
        Files.copy(files.getLast(), files.getFirst(), REPLACE_EXISTING);

        ControllerUpgrade.run(store, voter);

        assertThat(ChecksummedFile.read(files.getFirst())).isEmpty();
    }

    @Test
    void aBackupFromTheOldReleaseCanBeMarkedAsRestored() throws IOException {
        var controllers = NodeConfig.parseControllers("1@127.0.0.1:1000,2@127.0.0.1:2000,3@127.0.0.1:3000");

        DataFolder.markRestored(new NodeConfig(
                1, voter.resolveSibling(""), new Address("127.0.0.1", 1000), controllers, Settings.DEFAULTS));

        assertThat(VoterIdentity.load(voter).orElseThrow().disk()).isEqualTo(DiskState.LOST);
        try (FileDisk disk = FileDisk.at(store)) {
            assertThat(RestoredMark.isIn(disk.list())).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"controller/voter", "cluster.version"})
    void aFileThatCannotBeReadKeepsNoNodeFromStarting(String name) throws IOException {
        var controllers = NodeConfig.parseControllers("1@127.0.0.1:1000,2@127.0.0.1:2000,3@127.0.0.1:3000");
        var config = new NodeConfig(
                1, voter.resolveSibling(""), new Address("127.0.0.1", 1000), controllers, Settings.DEFAULTS);
        Path unreadable = config.data().resolve(name);
        Files.deleteIfExists(unreadable);
        Files.createDirectory(unreadable);

        assertThatCode(() -> {
                    DataFolder.upgrade(config);
                    DataFolder.checkControllers(config);
                })
                .doesNotThrowAnyException();
    }

    @Test
    void aFolderThatIsInUseIsLeftAlone() throws IOException {
        try (FileDisk _ = FileDisk.at(store)) {
            assertThatThrownBy(() -> ControllerUpgrade.run(store, voter)).isInstanceOf(IOException.class);
        }

        assertThat(files.getFirst()).hasBinaryContent(old.getFirst());
    }
}
