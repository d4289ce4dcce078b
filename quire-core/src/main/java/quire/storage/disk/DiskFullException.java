package quire.storage.disk;

import java.io.IOException;

/** A write found no room, even in the {@link ReservedSpaceDisk}. Unlike a failed flush, it is safe to try again later. */
public final class DiskFullException extends IOException {
    DiskFullException(Disk disk, IOException cause) {
        super("There is no space left for " + disk + ". Free some, or enlarge the disk.", cause);
    }

    public DiskFullException(String message) {
        super(message);
    }
}
