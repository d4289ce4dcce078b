package quire.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import quire.storage.disk.Disk;

/**
 * Files that are no longer in use, but that the last checkpoint still relies on. They are deleted once a checkpoint
 * begun after their retirement is durable, so the trims that killed them are durable too. The background thread's.
 */
public final class RetiredFiles {
    /** @param dataFiles apart from the others, since they may be used again */
    public record Taken(List<DataFile> dataFiles, List<String> otherNames) {}

    private final Disk disk;
    private final SpareSegments spares;
    private final List<DataFile> dataFiles = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private volatile long bytes;
    private volatile long takenBytes;
    private long checkpointsBegun;
    private long checkpointsDone;

    public RetiredFiles(Disk disk, SpareSegments spares) {
        this.disk = disk;
        this.spares = spares;
    }

    public void add(DataFile file) {
        dataFiles.add(file);
        bytes += file.length() + 1;
    }

    public void add(String name, long length) {
        names.add(name);
        bytes += length + 1;
    }

    /** Asks for a checkpoint as a retired file does, for a part of one. Returns what to give to {@link #isDurable}. */
    public long requestCheckpoint() {
        bytes += 1;
        return checkpointsBegun + 1;
    }

    public boolean isDurable(long checkpoint) {
        return checkpointsDone >= checkpoint;
    }

    /** Roughly. Any thread may ask; it is zero only when there are no files. */
    public long bytes() {
        return bytes;
    }

    public Taken take() {
        Taken taken = new Taken(List.copyOf(dataFiles), List.copyOf(names));
        dataFiles.clear();
        names.clear();
        checkpointsBegun++;
        takenBytes = bytes;
        bytes = 0;
        return taken;
    }

    /** Deletes those that were taken, or keeps them as spares. */
    public void empty(Taken taken) throws IOException {
        for (DataFile file : taken.dataFiles) {
            spares.dispose(file);
        }
        for (String name : taken.otherNames) {
            disk.delete(name);
        }
        takenBytes = 0;
        checkpointsDone = checkpointsBegun;
    }

    /** Includes those taken but not yet deleted. */
    public long bytesOnDisk() {
        return bytes + takenBytes;
    }
}
