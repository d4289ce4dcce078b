package quire.node.disk;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOriginTest {
    @TempDir
    Path root;

    private FolderOrigin start(long incarnation, String folder) throws IOException {
        Path data = Files.createDirectories(root.resolve(folder));
        return FolderOrigin.atStartOf(incarnation, data, root.resolve("devices"));
    }

    private void setSerial(String serial) throws IOException {
        Path disk = FolderOrigin.deviceOf(root, root.resolve("devices")).resolve("device");
        Files.writeString(Files.createDirectories(disk).resolve("serial"), serial);
    }

    @Test
    void aFolderThatIsOnlyRenamedIsNoCopy() throws IOException {
        start(1, "data");
        Files.move(root.resolve("data"), root.resolve("moved"));

        assertThat(start(2, "moved").wasCopiedSince(1)).isFalse();
    }

    @Test
    void aCopyAnswersOnlyForTheRunsThatItHasSeenItself() throws IOException, InterruptedException {
        start(1, "data");
        // Longer than a tick of the kernel's clock for files.
        Thread.sleep(50);
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (String name : List.of(FolderOrigin.NAME, FolderOrigin.MARK)) {
            Files.copy(root.resolve("data").resolve(name), copy.resolve(name), COPY_ATTRIBUTES);
        }

        assertThat(start(2, "copy").wasCopiedSince(1)).isTrue();
        assertThat(start(3, "copy").wasCopiedSince(1)).isTrue();
        assertThat(start(4, "copy").wasCopiedSince(2)).isFalse();
    }

    @Test
    void aClockThatIsSetBackMakesNoCopy() throws IOException {
        start(1, "data");
        Path log = Files.createDirectories(root.resolve("data/store")).resolve("1.log");
        Files.writeString(log, "ordered, paid");
        Files.setLastModifiedTime(log, FileTime.from(Instant.now().minusSeconds(3600)));

        assertThat(start(2, "data").wasCopiedSince(1)).isFalse();
    }

    @Test
    void theSameFilesOnAnotherVolumeAreACopy() throws IOException {
        start(1, "data");
        setSerial("first");
        assertThat(start(2, "data").wasCopiedSince(1)).isFalse();

        setSerial("second");

        assertThat(start(3, "data").wasCopiedSince(2)).isTrue();
    }
}
