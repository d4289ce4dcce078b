package quire.storage.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quire.storage.disk.BadSectors;
import quire.storage.disk.Disk;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;

/**
 * The segments in which a recovery needed a sector that it couldn't read. The error may pass, and no other replica may have
 * what follows, so the store opens without that only with an operator's leave, and destroys none of them.
 */
final class UnreadableSegments {
    private static final int COPY_BYTES = 1 << 20;
    private static final String COPY = OrphanFiles.SET_ASIDE + "unfinished";

    private static final String LEAVE = "skip-unreadable-";

    private final Disk disk;
    private final Map<Long, String> names = new TreeMap<>();

    UnreadableSegments(Disk disk) {
        this.disk = disk;
    }

    /** Throws the error unless it is confined to a part of the file. A device that fails every read may come back whole. */
    void note(DataFile segment, IOException error) throws IOException {
        if (!BadSectors.mayExplain(error) || !(canRead(segment, 0) || canRead(segment, segment.length() - 1))) {
            throw error;
        }
        names.put(segment.address(), segment.name());
    }

    void requireLeave(Set<String> listing) throws IOException {
        for (String name : names.values()) {
            if (!listing.contains(LEAVE + name)) {
                throw new IOException(("Part of %s in %s can't be read, and may hold acknowledged messages. Nothing was"
                                + " changed. If the error lasts and every journal has a leader without this node,"
                                + " create the empty file %s there; see \"Lost disk\" in the runbook.")
                        .formatted(name, disk, LEAVE + name));
            }
        }
    }

    private boolean canRead(DataFile segment, long position) {
        try {
            return disk.read(segment.name(), position, 1).hasRemaining();
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Sets aside those that are still in use, each leaving a copy of what the store has taken from it. */
    void setAside(DataFiles files) throws IOException {
        for (long address : names.keySet()) {
            if (files.holding(address) instanceof DataFile segment && segment.address() == address) {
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
        for (String name : names.values()) {
            disk.delete(LEAVE + name);
        }
    }
}
