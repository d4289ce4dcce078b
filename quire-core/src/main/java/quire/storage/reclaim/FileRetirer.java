package quire.storage.reclaim;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;
import quire.storage.index.RunIndex;
import quire.storage.log.DamageMarks;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.RetiredFiles;
import quire.storage.log.TablesOfContents;

/** Takes data files out of use, and tells the index what that means for it. The background thread's. */
public final class FileRetirer {
    private static final Logger LOG = LoggerFactory.getLogger(FileRetirer.class);

    private final DataFiles files;
    private final TablesOfContents contents;
    private final DamageMarks marks;
    private final RetiredFiles retired;
    private final RunIndex index;
    private final Disk disk;
    private final StoreConfig config;
    private long retiredBytes;

    public FileRetirer(
            DataFiles files,
            TablesOfContents contents,
            DamageMarks marks,
            RetiredFiles retired,
            RunIndex index,
            Disk disk,
            StoreConfig config) {
        this.files = files;
        this.contents = contents;
        this.marks = marks;
        this.retired = retired;
        this.index = index;
        this.disk = disk;
        this.config = config;
    }

    void retire(DataFile file) {
        if (file.isDamaged()) {
            LOG.error("{} in {} was damaged, and has been replaced. Check the disk.", file, disk);
            index.health().suspectHoles();
        }
        files.remove(file);
        contents.forget(file);
        retired.add(file);
        retired.add(TablesOfContents.nameFor(file), 0);
        if (marks.forget(file)) {
            retired.add(DamageMarks.nameFor(file), 0);
        }
        retiredBytes += file.length();
        if (retiredBytes > 2 * Math.max(files.bytes(), config.segmentBytes())) {
            retiredBytes = 0;
            index.shedDeadEntries();
        }
    }
}
