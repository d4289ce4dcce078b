package quire.quorum.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the names of Ratis's files durable. Ratis flushes only their contents, so a power cut could take a new segment from
 * every voter at once, with all that it had acknowledged, or put back an older term and vote.
 */
public final class LogFolder {
    private record Listing(FileTime changed, List<SegmentFile> segments) {}

    private final Path path;
    private @Nullable Listing flushed;

    public LogFolder(Path path) {
        this.path = path;
    }

    /**
     * For the log's one writer, before each of its flushes. Most find nothing to do.
     *
     * @param isSnapshotArriving if so, the group's folder names it, and without it the next entries follow nothing
     */
    public void flushIfChanged(boolean isSnapshotArriving) throws IOException {
        var now = new Listing(Files.getLastModifiedTime(path), SegmentFile.list(path));
        if (now.equals(flushed)) {
            return;
        }
        ChecksummedFile.flush(path);
        Path group = path.toAbsolutePath().resolveSibling("");
        if (flushed == null || isSnapshotArriving) {
            ChecksummedFile.flush(group);
        }
        if (flushed == null) {
            Path voter = group.resolveSibling("");
            ChecksummedFile.flush(voter);
            ChecksummedFile.flush(voter.resolveSibling(""));
        }
        flushed = now;
    }
}
