package quire.node.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;

/** Tries the disk when an operator asks. Nothing else shows the state of one that is idle. */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    interface Change {
        void make() throws IOException;
    }

    private final BooleanSupplier flush;
    private final Duration patience;
    private CompletableFuture<Boolean> latest = WatchedFuture.completedFuture(false);

    DiskProbe(BooleanSupplier flush, Duration patience) {
        this.flush = flush;
        this.patience = patience;
    }

    public static DiskProbe of(List<Path> folders) {
        return new DiskProbe(() -> folders.stream().allMatch(DiskProbe::touch), PATIENCE);
    }

    /** Those who ask during a trial share it, so a disk that hangs holds only one thread. */
    public synchronized CompletableFuture<Boolean> passes() {
        if (latest.isDone()) {
            latest = WatchedFuture.supplyAsync(
                    flush::getAsBoolean, Thread.ofPlatform().daemon().name("disk-trial")::start);
        }
        return latest.copy().completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Changing a folder's time is a write that needs no room and leaves no file. */
    static boolean touch(Path folder) {
        return touch(folder, () -> Files.setLastModifiedTime(folder, FileTime.from(Instant.now())));
    }

    static boolean touch(Path folder, Change setTime) {
        try (FileChannel channel = FileChannel.open(folder)) {
            try {
                setTime.make();
            } catch (FileSystemException e) {
                // Only its owner may set the time, but a node needs no more than to write there.
                if (!Files.isWritable(folder)) {
                    throw e;
                }
            }
            channel.force(true);
            return true;
        } catch (IOException e) {
            LOG.warn("A trial flush of {} failed: {}", folder, e.toString());
            return false;
        }
    }
}
