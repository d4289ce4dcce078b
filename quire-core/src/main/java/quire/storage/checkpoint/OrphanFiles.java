package quire.storage.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import quire.storage.disk.Disk;
import quire.storage.index.RunIndex;
import quire.storage.log.DamageMarks;
import quire.storage.log.DataFile;
import quire.storage.log.RetiredFiles;
import quire.storage.log.TablesOfContents;

/** The store's files that a recovery has found no use for, and what becomes of them. Other files are left alone. */
public final class OrphanFiles {
    static final String SET_ASIDE = "set-aside-";

    private final Disk disk;
    private final SortedMap<String, Long> listing;
    private final boolean isAfterLoss;
    private final List<String> names = new ArrayList<>();

    OrphanFiles(Disk disk, SortedMap<String, Long> listing, Set<String> namesInUse, boolean isAfterLoss) {
        this.disk = disk;
        this.listing = listing;
        this.isAfterLoss = isAfterLoss;
        for (String name : listing.keySet()) {
            if (!namesInUse.contains(name) && belongsToStore(name)) {
                names.add(name);
            }
        }
    }

    private static boolean belongsToStore(String name) {
        return DataFile.named(name, 0) != null
                || CheckpointFiles.isCheckpoint(name)
                || name.endsWith(RunIndex.SUFFIX)
                || name.endsWith(DamageMarks.SUFFIX)
                || name.endsWith(TablesOfContents.SUFFIX);
    }

    /** Makes way for the log's next segment. One that a crash left at the same address has no record that counts. */
    void deleteSegmentAt(long address) throws IOException {
        for (String name : names) {
            if (DataFile.named(name, 0) instanceof DataFile unbegun && unbegun.address() == address) {
                disk.delete(name);
            }
        }
    }

    /** The checkpoint that was read may not be durable, so the files that it no longer names must await the next. */
    public void moveTo(RetiredFiles retired) {
        for (String name : names) {
            if (!mayBeTheOnlyCopy(name)) {
                retired.add(name, listing.getOrDefault(name, 0L));
            }
        }
    }

    /** After a loss, once a new checkpoint is durable: renames the data files that couldn't be used. */
    void setAside() throws IOException {
        for (String name : names) {
            if (mayBeTheOnlyCopy(name)) {
                disk.rename(name, SET_ASIDE + name);
            }
        }
        disk.syncDirectory();
    }

    private boolean mayBeTheOnlyCopy(String name) {
        return isAfterLoss && DataFile.named(name, 0) != null;
    }
}
