package quire.storage.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import quire.storage.disk.BadSectors;
import quire.storage.disk.Disk;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;

/**
 * The segments and checkpoint files in which a recovery needed a sector that it couldn't read. The error may pass, and no other
 * replica may have what it hides, so nothing is given up without other replicas' word or an operator's leave.
 */
public final class UnreadableFiles {
    private static final int COPY_BYTES = 1 << 20;
    private static final String COPY = OrphanFiles.SET_ASIDE + "unfinished";
    private static final String LEAVE = "skip-unreadable-";

    private final Disk disk;
    private final SortedMap<String, Long> listing;
    private final Set<String> names = new TreeSet<>();

    UnreadableFiles(Disk disk, SortedMap<String, Long> listing) {
        this.disk = disk;
        this.listing = listing;
    }

    /** Throws the error unless a bad sector explains it. */
    void note(DataFile segment, IOException error) throws IOException {
        if (!BadSectors.mayExplain(error)) {
            throw error;
        }
        names.add(segment.name());
    }

    /** The same, for an error that left no checkpoint to go on from. */
    void noteCheckpoints(IOException error) throws IOException {
        for (String name : listing.keySet()) {
            if (CheckpointFiles.isCheckpoint(name) && !canRead(name)) {
                names.add(name);
            }
        }
        if (names.isEmpty()) {
            throw error;
        }
    }

    /** The files that an operator has yet to create, if the store is to go on without asking other replicas. */
    public List<String> missingLeaves() {
        return names.stream()
                .map(name -> LEAVE + name)
                .filter(leave -> !listing.containsKey(leave))
                .toList();
    }

    public boolean canAllBeRead() throws IOException {
        for (String name : names) {
            if (!canRead(name)) {
                return false;
            }
        }
        return true;
    }

    private boolean canRead(String name) throws IOException {
        ByteBuffer part = ByteBuffer.allocate(COPY_BYTES);
        try {
            for (long position = 0; position < listing.getOrDefault(name, 0L); position += COPY_BYTES) {
                disk.read(name, position, part.clear());
            }
            return true;
        } catch (IOException e) {
            if (!BadSectors.mayExplain(e)) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public String toString() {
        return String.join(", ", names);
    }

    /** Sets aside the segments that are still in use, each leaving a copy of what the store has taken from it. */
    void setAside(DataFiles files) throws IOException {
        for (String name : names) {
            if (DataFile.named(name, 0) instanceof DataFile named
                    && files.holding(named.address()) instanceof DataFile segment
                    && segment.name().equals(name)) {
                disk.create(COPY);
                for (long position = 0; position < segment.length(); position += COPY_BYTES) {
                    ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(COPY_BYTES, segment.length() - position));
                    BadSectors.readAround(disk, segment.name(), position, bytes);
                    disk.write(COPY, position, bytes.flip());
                }
                disk.sync(COPY);
                disk.rename(segment.name(), OrphanFiles.SET_ASIDE + segment.name());
                disk.syncDirectory();
                disk.rename(COPY, segment.name());
            }
        }
        for (String name : names) {
            disk.delete(LEAVE + name);
        }
    }
}
