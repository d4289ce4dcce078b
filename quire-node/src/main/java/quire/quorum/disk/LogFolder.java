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
    private record Listing(
            String termAndVote,
            List<SegmentFile> segments,
            @Nullable FileTime changed) {}

    private final Path path;
    private @Nullable Listing flushed;
    private volatile boolean mayReuseNames;

    public LogFolder(Path path) {
        this.path = path;
    }

    /**
     * From now on a new segment may have a deleted one's name, which only the folder's time shows. That isn't always compared, since
     * each term also replaces a file that needn't be durable, and a failover would wait for one more flush.
     */
    public void beforeTruncation() {
        mayReuseNames = true;
    }

    /**
     * For the log's one writer, before each of its flushes. Most find nothing to do.
     *
     * @param isSnapshotArriving if so, the group's folder names it, and without it the next entries follow nothing
     */
    public void flushIfChanged(boolean isSnapshotArriving) throws IOException {
        var now = new Listing(
                TermFile.text(path), SegmentFile.list(path), mayReuseNames ? Files.getLastModifiedTime(path) : null);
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
