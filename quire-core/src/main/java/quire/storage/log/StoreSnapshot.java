package quire.storage.log;

import java.util.Set;

/**
 * What the engine thread tells the background thread at each tick.
 *
 * @param closedAddress the segments before this are complete and flushed
 * @param pinned those of them that hold uncommitted entries
 * @param retainedBytes the size of all the batches that the replicas retain
 * @param deaths changes whenever a batch has stopped being retained
 */
public record StoreSnapshot(
        long nowMillis,
        long flushedAddress,
        long closedAddress,
        Set<DataFile> pinned,
        long retainedBytes,
        long deaths) {
    public boolean differsOnlyInTimeFrom(StoreSnapshot other) {
        return flushedAddress == other.flushedAddress
                && closedAddress == other.closedAddress
                && pinned.equals(other.pinned)
                && retainedBytes == other.retainedBytes
                && deaths == other.deaths;
    }

    public boolean isClosed(DataFile file) {
        return file.isSorted() || file.address() < closedAddress;
    }

    /** Whether each batch in the file is either committed or dead. */
    public boolean isSettled(DataFile file) {
        return isClosed(file) && !pinned.contains(file);
    }
}
