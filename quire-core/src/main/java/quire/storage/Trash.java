package quire.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * Files that are no longer in use, but that the last checkpoint still relies on. They are deleted once a checkpoint
 * begun after their retirement is durable, so the trims that killed them are durable too. The background thread's.
 */
final class Trash {
    private final List<String> names = new ArrayList<>();
    private volatile long bytes;
    private volatile long takenBytes;

    void add(String name, long length) {
        names.add(name);
        bytes += length + 1;
    }

    /** Roughly. Any thread may ask; it is zero only when there are no files. */
    long bytes() {
        return bytes;
    }

    List<String> take() {
        List<String> taken = List.copyOf(names);
        names.clear();
        takenBytes = bytes;
        bytes = 0;
        return taken;
    }

    /** Those that were taken have been deleted. */
    void emptied() {
        takenBytes = 0;
    }

    /** Includes those taken but not yet deleted. */
    long bytesOnDisk() {
        return bytes + takenBytes;
    }
}
