package quire.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads zeros for what the device can't read. They fail their checksums, and are then mended like any other damage. */
public final class BadSectors {
    private static final int PAGE_BYTES = 4096;

    private BadSectors() {}

    /** Returns whether it had to read any zeros. */
    public static boolean readAround(Disk disk, String name, long position, ByteBuffer into) throws IOException {
        int start = into.position();
        if (tryRead(disk, name, position, into)) {
            return false;
        }
        // Page by page, which loses as little as may be, and gives a passing fault a second chance.
        into.position(start);
        boolean hasFailed = false;
        for (long at = position; into.hasRemaining(); ) {
            ByteBuffer page =
                    into.slice(into.position(), Math.min(into.remaining(), PAGE_BYTES - (int) (at % PAGE_BYTES)));
            if (!tryRead(disk, name, at, page)) {
                page.clear().put(new byte[page.capacity()]);
                hasFailed = true;
            }
            into.position(into.position() + page.position());
            at += page.position();
            if (page.hasRemaining()) {
                break;
            }
        }
        return hasFailed;
    }

    private static boolean tryRead(Disk disk, String name, long position, ByteBuffer into) throws IOException {
        try {
            disk.read(name, position, into);
            return true;
        } catch (IOException e) {
            if (!mayExplain(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Other subclasses mean that the file is closed or can't be opened, which says nothing about its bytes. */
    public static boolean mayExplain(IOException error) {
        return error.getClass() == IOException.class || error instanceof FailedReadException;
    }
}
