package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

    interface Read {
        void run() throws IOException;
    }

    private final Disk disk;
    private final SortedMap<String, Long> listing;
    private final Set<String> names = new TreeSet<>();
    private final List<Read> failedReads = new ArrayList<>();

    UnreadableFiles(Disk disk, SortedMap<String, Long> listing) {
        this.disk = disk;
        this.listing = listing;
    }

    /** Throws the error unless a bad sector explains it. */
    void note(DataFile segment, IOException error, Read again) throws IOException {
        if (!BadSectors.mayExplain(error)) {
            throw error;
        }
        names.add(segment.name());
        failedReads.add(again);
    }

    /** The same, for an error that left no checkpoint to go on from. */
    void noteCheckpoints(IOException error) throws IOException {
        for (String name : listing.keySet()) {
            if (CheckpointFiles.isCheckpoint(name) && !works(() -> readAll(name))) {
                names.add(name);
            }
        }
        if (names.isEmpty()) {
            throw error;
        }
        failedReads.add(() -> {
            try (Arena arena = Arena.ofConfined()) {
                CheckpointReader.readNewest(disk, listing, arena);
            }
        });
    }

    /** The files that an operator has yet to create, if the store is to go on without asking other replicas. */
    public List<String> missingLeaves() {
        return names.stream()
                .map(name -> LEAVE + name)
                .filter(leave -> !listing.containsKey(leave))
                .toList();
    }

    /** Repeats only the reads that recovery needed, since a sector that stays bad elsewhere in those files hides nothing. */
    public boolean haveErrorsPassed() throws IOException {
        while (!failedReads.isEmpty() && works(failedReads.getLast())) {
            failedReads.removeLast();
        }
        return failedReads.isEmpty();
    }

    private void readAll(String name) throws IOException {
        ByteBuffer part = ByteBuffer.allocate(COPY_BYTES);
        for (long position = 0; position < listing.getOrDefault(name, 0L); position += COPY_BYTES) {
            disk.read(name, position, part.clear());
        }
    }

    private static boolean works(Read read) throws IOException {
        try {
            read.run();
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
        failedReads.clear();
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
