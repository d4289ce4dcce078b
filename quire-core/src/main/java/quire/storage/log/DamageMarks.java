package quire.storage.log;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;

/** An empty file beside each damaged data file that has to wait, so that a restart doesn't take it for sound. The background thread's. */
public final class DamageMarks {
    public static final String SUFFIX = ".damaged";

    private final Disk disk;
    private final Set<DataFile> marked = new HashSet<>();

    public DamageMarks(Disk disk, DataFiles files, SortedMap<String, Long> listing) {
        this.disk = disk;
        for (DataFile file : files.all()) {
            if (listing.containsKey(nameFor(file))) {
                file.markDamaged();
                marked.add(file);
            }
        }
    }

    public static String nameFor(DataFile file) {
        return file.name() + SUFFIX;
    }

    public void mark(DataFile file) throws IOException {
        file.markDamaged();
        try {
            if (!marked.contains(file)) {
                disk.create(nameFor(file));
                disk.syncDirectory();
                marked.add(file);
            }
        } catch (DiskFullException e) {
            // The next attempt on the file comes here again.
        }
    }

    /** Returns whether it had a mark, which is then the caller's to delete. */
    public boolean forget(DataFile file) {
        return marked.remove(file);
    }
}
