package quire.feature.tiering.backup;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.spi.NodeContext;

/**
 * Keeps a saver's backups the newest in their folder. A cluster that goes back to copies of its folders uses its epochs and positions
 * again, and so do two sides that have gone apart. Whichever saves last therefore names its backups above all others. It belongs to the
 * engine thread.
 */
final class BackupOrder {
    private static final Logger LOG = LoggerFactory.getLogger(BackupOrder.class);

    private final NodeContext node;
    private final BackupFolder folder;
    private Optional<BackupName> newest = Optional.empty();
    private int history;

    BackupOrder(NodeContext node, BackupFolder folder) {
        this.node = node;
        this.folder = folder;
    }

    /** Comes before each backup, and completes on the engine thread. */
    CompletableFuture<Optional<BackupName>> findNewest() {
        return folder.newest().thenApplyAsync(found -> newest = found, node.engine());
    }

    /** Whether the newest that was found is of a later history than that name, or has got further in the same. */
    boolean outranks(BackupName name) {
        return newest.filter(other -> BackupName.BY_PROGRESS.compare(other, name) > 0)
                .isPresent();
    }

    /** The saver must have shown, since the newest was found, that nothing has been committed beyond its state. */
    BackupName place(BackupName unplaced) {
        history = Math.max(history, newest.map(BackupName::history).orElse(0));
        if (outranks(unplaced.inHistory(history))) {
            if (!node.cluster().versions().allows(4)) {
                throw new CancellationException(
                        "the bucket has later backups, from before the cluster went back to copies of its folders; run `quire upgrade finalize`, so that new ones can outrank them");
            }
            history++;
            LOG.warn(
                    "The bucket has backups in {} of a history that this cluster has left. New ones outrank them, and `quire restore --as-of` still finds them.",
                    folder);
        }
        return unplaced.inHistory(history);
    }
}
