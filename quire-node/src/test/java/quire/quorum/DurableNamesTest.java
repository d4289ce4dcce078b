package quire.quorum;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.quorum.disk.LogFolder;

/** A power cut may undo any creation or renaming that no flush of its folder has followed. The JVM records the flushes. */
@Tag("real-disk")
class DurableNamesTest {
    private record Flush(Path path, Instant at) {
        boolean isOf(String prefix) {
            return String.valueOf(path.getFileName()).startsWith(prefix);
        }
    }

    private interface Scene {
        void play(Voters voters) throws IOException;
    }

    @TempDir
    Path root;

    @Test
    void aSegmentCanBeFoundBeforeItsEntriesAreAcknowledged() throws IOException {
        List<Flush> flushes = flushesIn(3, voters -> {
            voters.found();
            for (int i = 0; i < 5; i++) {
                voters.commit("a fifth of more than a segment", 1 << 20);
                voters.awaitAgreement();
            }
        });

        var bySegment = flushes.stream().filter(flush -> flush.isOf("log_")).collect(groupingBy(Flush::path));
        assertThat(bySegment).hasSizeGreaterThanOrEqualTo(6);
        bySegment.forEach((segment, own) -> {
            // The first flush is that of its header.
            if (own.size() > 1) {
                assertThat(flushes.subList(flushes.indexOf(own.getFirst()), flushes.indexOf(own.get(1))))
                        .map(Flush::path)
                        .contains(segment.getParent());
                for (Path folder = segment.resolveSibling("");
                        folder.startsWith(root);
                        folder = folder.resolveSibling("")) {
                    assertThat(flushes.subList(0, flushes.indexOf(own.get(1))))
                            .map(Flush::path)
                            .contains(folder);
                }
            }
        });
    }

    @Test
    void amongFiveAMajorityHaveMadeTheTermDurableBeforeAnyEntryOfItIsWritten() throws IOException {
        List<Flush> flushes = flushesIn(5, Voters::found);

        List<Flush> beforeEntries =
                flushes.stream().takeWhile(flush -> !flush.isOf("log_")).toList();
        assertThat(beforeEntries.stream()
                        .filter(flush -> flush.isOf("current"))
                        .map(Flush::path)
                        .distinct())
                .as("voters besides the leader")
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "raft-meta.conf, false, 1",
        "raft-meta, false, 2",
        "log_inprogress_9, false, 2",
        "log_inprogress_0, true, 2"
    })
    void theFolderIsFlushedAgainOnlyForATermOrASegment(String name, boolean truncates, int expected)
            throws IOException {
        Path current = Files.createDirectories(root.resolve("voter/group/current"));
        Files.writeString(current.resolve("raft-meta"), "earlier");
        Files.writeString(current.resolve("log_inprogress_0"), "earlier");
        Files.setLastModifiedTime(current, FileTime.fromMillis(0));
        var folder = new LogFolder(current);
        if (truncates) {
            folder.beforeTruncation();
        }

        List<Flush> flushes = flushesIn(3, _ -> {
            folder.flushIfChanged(false);
            Files.deleteIfExists(current.resolve(name));
            Files.writeString(current.resolve(name), "later");
            folder.flushIfChanged(false);
        });

        assertThat(flushes).filteredOn(flush -> flush.isOf("current")).hasSize(expected);
    }

    private List<Flush> flushesIn(int count, Scene scene) throws IOException {
        Path dump = root.resolve("flushes.jfr");
        try (Recording recording = new Recording();
                Voters voters = new Voters(root, count)) {
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            scene.play(voters);
            recording.dump(dump);
        }
        return RecordingFile.readAllEvents(dump).stream()
                .filter(event -> event.hasField("path") && event.getString("path") != null)
                .map(event -> new Flush(Path.of(event.getString("path")), event.getEndTime()))
                .filter(flush -> flush.path().startsWith(root))
                .sorted(Comparator.comparing(Flush::at))
                .toList();
    }
}
