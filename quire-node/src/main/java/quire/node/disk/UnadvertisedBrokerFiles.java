package quire.node.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.groups.api.ListingShares;
import quire.kafka.cluster.UnadvertisedBrokers;

/**
 * Keeps {@link UnadvertisedBrokers} across a restart, as an empty file for each node that was lately left out. No clock can say how long
 * this node was down, so what it finds counts as left out just now. No answer waits for the disk, since clients need to hear
 * of a failover at once.
 */
public final class UnadvertisedBrokerFiles {
    private static final Logger LOG = LoggerFactory.getLogger(UnadvertisedBrokerFiles.class);
    private static final String PREFIX = "omitted-";
    private static final long REVIEW_SECONDS = 5;
    private static final long PATIENCE_SECONDS = 1;

    private final Path data;
    private final UnadvertisedBrokers unadvertised;
    private final Set<Integer> kept = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("omissions").daemon().factory(), new DiscardPolicy());

    private UnadvertisedBrokerFiles(Path data, UnadvertisedBrokers unadvertised) {
        this.data = data;
        this.unadvertised = unadvertised;
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    public static UnadvertisedBrokerFiles keep(Path data, UnadvertisedBrokers unadvertised) throws IOException {
        var files = new UnadvertisedBrokerFiles(data, unadvertised);
        unadvertised.listen(files::keepSoon);
        try (Stream<Path> found = Files.list(data)) {
            found.map(file -> String.valueOf(file.getFileName()))
                    .filter(UnadvertisedBrokerFiles::isName)
                    .forEach(name -> unadvertised.note(Integer.parseInt(name.substring(PREFIX.length()))));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return files;
    }

    static boolean isName(String name) {
        return name.matches(PREFIX + "\\d{1,10}");
    }

    public void close() {
        thread.execute(() -> kept.forEach(this::update));
        thread.shutdown();
        try {
            var _ = thread.awaitTermination(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void keepSoon(int node) {
        if (kept.add(node)) {
            thread.execute(() -> review(node));
        }
    }

    private void review(int node) {
        if (update(node)) {
            var _ = thread.schedule(() -> review(node), REVIEW_SECONDS, TimeUnit.SECONDS);
        } else {
            kept.remove(node);
            // It may have been left out again meanwhile.
            if (isRecent(node)) {
                keepSoon(node);
            }
        }
    }

    /** Returns whether the node should have a file. */
    private boolean update(int node) {
        Path file = data.resolve(PREFIX + node);
        boolean isRecent = isRecent(node);
        try {
            if (!isRecent) {
                Files.deleteIfExists(file);
            } else if (!Files.exists(file)) {
                Files.createFile(file);
                try (FileChannel folder = FileChannel.open(data, READ)) {
                    folder.force(true);
                }
            }
        } catch (IOException e) {
            LOG.debug("Could not update {}: {}", file, e.toString());
        }
        return isRecent;
    }

    private boolean isRecent(int node) {
        return unadvertised.wasOmittedWithin(node, ListingShares.CLIENT_TIMEOUT);
    }
}
