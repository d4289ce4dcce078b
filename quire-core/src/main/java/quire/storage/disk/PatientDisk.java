package quire.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.SortedMap;
import org.slf4j.LoggerFactory;

/** Repeats a call that found no file handle free. That has changed nothing, so to the store the disk is only slow meanwhile. */
final class PatientDisk implements Disk {
    /** A minute on a real disk. A shortage that lasts may be the node's own doing, which only its restart ends. */
    private static final int MAX_PAUSES = 1200;

    private interface Call<T> {
        T run() throws IOException;
    }

    private interface Step {
        void run() throws IOException;
    }

    private final Disk disk;

    PatientDisk(Disk disk) {
        this.disk = disk;
    }

    private <T> T get(Call<T> call) throws IOException {
        for (int pauses = 0; ; pauses++) {
            try {
                return call.run();
            } catch (FileSystemException e) {
                // The JDK gives no error number. These words are in both the process's error and the machine's.
                if (!Objects.toString(e.getReason()).contains("Too many open files") || pauses == MAX_PAUSES) {
                    throw e;
                }
                if (pauses == 0) {
                    LoggerFactory.getLogger(PatientDisk.class).warn("Waiting for a file handle: {}", e.getMessage());
                }
                disk.pause();
            }
        }
    }

    private void run(Step step) throws IOException {
        var _ = get(() -> {
            step.run();
            return true;
        });
    }

    @Override
    public SortedMap<String, Long> list() throws IOException {
        return get(disk::list);
    }

    @Override
    public void create(String name) throws IOException {
        run(() -> disk.create(name));
    }

    @Override
    public void write(String name, long position, ByteBuffer bytes) throws IOException {
        run(() -> disk.write(name, position, bytes));
    }

    @Override
    public void read(String name, long position, ByteBuffer into) throws IOException {
        run(() -> disk.read(name, position, into));
    }

    @Override
    public void expectRead(String name, long position, int length) throws IOException {
        run(() -> disk.expectRead(name, position, length));
    }

    @Override
    public void truncate(String name, long length) throws IOException {
        run(() -> disk.truncate(name, length));
    }

    @Override
    public void sync(String name) throws IOException {
        run(() -> disk.sync(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        run(disk::syncDirectory);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public long freeBytes() throws IOException {
        return disk.freeBytes();
    }

    @Override
    public void close() {
        disk.close();
    }

    @Override
    public String toString() {
        return disk.toString();
    }
}
