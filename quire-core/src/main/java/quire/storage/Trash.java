package quire.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * Files that are no longer in use, but that the last checkpoint still relies on. They are deleted once a checkpoint
 * begun after their retirement is durable, so the trims that killed them are durable too. The background thread's.
 */
final class Trash {
    /** @param dataFiles apart from the others, since they may be used again */
    record Taken(List<DataFile> dataFiles, List<String> otherNames) {}

    private final List<DataFile> dataFiles = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private volatile long bytes;
    private volatile long takenBytes;

    void add(DataFile file) {
        dataFiles.add(file);
        bytes += file.length() + 1;
    }

    void add(String name, long length) {
        names.add(name);
        bytes += length + 1;
    }

    /** Roughly. Any thread may ask; it is zero only when there are no files. */
    long bytes() {
        return bytes;
    }

    Taken take() {
        Taken taken = new Taken(List.copyOf(dataFiles), List.copyOf(names));
        dataFiles.clear();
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
