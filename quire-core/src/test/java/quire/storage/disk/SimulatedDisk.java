package quire.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that knows what has been flushed, and misbehaves in every way that {@link Disk} allows.
 *
 * <p>A crash returns a new disk, so that whatever the dead process still has queued can do no harm.
 */
public final class SimulatedDisk implements Disk {
    private static final int SECTOR_BYTES = 64;
    private static final long UNCOUNTED = -1;

    private record Write(int position, byte[] bytes) {}

    /** Removes the first name, if any, and gives the file the second, if any. */
    private record Relink(@Nullable String from, @Nullable String to, Inode file) {}

    /** A read, or the advice that one will come. */
    public record Access(boolean isAdvice, String name, long position, int length) {}

    private static final class Contents {
        private byte[] bytes = {};
        private int length;

        void put(int position, byte[] source, int from, int count) {
            if (position + count > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, position + count));
            }
            System.arraycopy(source, from, bytes, position, count);
            length = Math.max(length, position + count);
        }

        void cut(int newLength) {
            length = Math.min(length, newLength);
            bytes = Arrays.copyOf(bytes, length);
        }
    }

    private static final class Inode {
        private final Contents cached = new Contents();
        private final Contents flushed = new Contents();
        private final List<Write> unflushed = new ArrayList<>();
        private long unreadablePosition = -1;

        Inode copy() {
            Inode copy = new Inode();
            copy.cached.put(0, cached.bytes, 0, cached.length);
            copy.flushed.put(0, flushed.bytes, 0, flushed.length);
            copy.unflushed.addAll(unflushed);
            return copy;
        }

        /** Each unflushed write is kept whole, lost, or torn into any subset of its sectors. */
        Inode afterPowerCut(RandomGenerator random) {
            Inode after = new Inode();
            after.flushed.put(0, flushed.bytes, 0, flushed.length);
            for (Write write : unflushed) {
                int fate = random.nextInt(3);
                for (int from = 0; from < write.bytes.length; ) {
                    int count =
                            Math.min(write.bytes.length - from, SECTOR_BYTES - (write.position + from) % SECTOR_BYTES);
                    if (fate == 0 || fate == 1 && random.nextInt(4) > 0) {
                        after.flushed.put(write.position + from, write.bytes, from, count);
                    }
                    from += count;
                }
            }
            after.cached.put(0, after.flushed.bytes, 0, after.flushed.length);
            return after;
        }
    }

    private final SortedMap<String, Inode> files = new TreeMap<>();
    private final SortedMap<String, Inode> flushedFiles = new TreeMap<>();
    private final List<Relink> unflushedLinks = new ArrayList<>();
    private long capacityBytes = 1L << 40;
    private long usedBytes = UNCOUNTED;
    private long changes;
    private Consumer<Access> onRead = _ -> {};
    private boolean readsFail;
    private long failFromChange = Long.MAX_VALUE;
    private long opensAllowed;
    private long opensToRefuse;

    /** The disk as the next process finds it after a kill, with its page cache; or a copy to be put back later. */
    public synchronized SimulatedDisk copy() {
        Map<Inode, Inode> copies = new IdentityHashMap<>();
        SimulatedDisk copy = new SimulatedDisk();
        copy.capacityBytes = capacityBytes;
        files.forEach((name, file) -> copy.files.put(name, copies.computeIfAbsent(file, Inode::copy)));
        flushedFiles.forEach((name, file) -> copy.flushedFiles.put(name, copies.computeIfAbsent(file, Inode::copy)));
        for (Relink link : unflushedLinks) {
            copy.unflushedLinks.add(new Relink(link.from, link.to, copies.computeIfAbsent(link.file, Inode::copy)));
        }
        return copy;
    }

    /** The disk as it might be found after a power cut. */
    public synchronized SimulatedDisk afterPowerCut(RandomGenerator random) {
        SortedMap<String, Inode> surviving = new TreeMap<>(flushedFiles);
        for (Relink link : unflushedLinks) {
            if (random.nextBoolean()) {
                apply(link, surviving);
            }
        }
        SimulatedDisk after = new SimulatedDisk();
        after.capacityBytes = capacityBytes;
        surviving.forEach((name, file) -> after.files.put(name, file.afterPowerCut(random)));
        after.flushedFiles.putAll(after.files);
        return after;
    }

    /** How many creations, writes, syncs, renames and deletions it has been asked for. */
    public synchronized long changes() {
        return changes;
    }

    /** Allows this many more changes, and fails all after them. */
    public synchronized void failAfter(long allowedChanges) {
        failFromChange = changes + allowedChanges;
    }

    /** Descriptors run out for a while. Any call but a deletion or a renaming may need one. */
    public synchronized void refuseOpens(long afterCalls, long count) {
        opensAllowed = afterCalls;
        opensToRefuse = count;
    }

    private void open(String name) throws FileSystemException {
        if (opensToRefuse > 0 && opensAllowed-- <= 0) {
            opensToRefuse--;
            throw new FileSystemException(name, null, "Too many open files");
        }
    }

    /** Files can grow until they total this. Lowering it is like someone else filling the disk. */
    public synchronized void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    public synchronized long usedBytes() {
        if (usedBytes == UNCOUNTED) {
            usedBytes = files.values().stream()
                    .mapToLong(file -> file.cached.length)
                    .sum();
        }
        return usedBytes;
    }

    /** It sees what reads would fail on, too. */
    public synchronized List<String> filesHolding(String text) {
        List<String> names = new ArrayList<>();
        list().forEach((name, length) -> {
            try {
                if (new String(existing(name).cached.bytes, 0, length.intValue(), StandardCharsets.ISO_8859_1)
                        .contains(text)) {
                    names.add(name);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return names;
    }

    public synchronized void flipBit(String name, long position) {
        Inode file = files.getOrDefault(name, new Inode());
        for (Contents contents : List.of(file.cached, file.flushed)) {
            if (position < contents.length) {
                contents.bytes[(int) position] ^= (byte) (1 << position % 8);
            }
        }
    }

    /** While it lasts every read fails, though writes work and no byte changes. */
    public synchronized void failReads(boolean fail) {
        readsFail = fail;
    }

    /** Reads that include this byte fail from now on. */
    public synchronized void breakSector(String name, long position) {
        files.getOrDefault(name, new Inode()).unreadablePosition = position;
    }

    /** Breaks the sector of the log in which the text begins. Returns what it did. */
    public synchronized String breakSectorHolding(String text) {
        String name = filesHolding(text).stream()
                .filter(file -> file.endsWith(".log"))
                .findFirst()
                .orElseThrow();
        int position = new String(files.getOrDefault(name, new Inode()).cached.bytes, StandardCharsets.ISO_8859_1)
                .indexOf(text);
        breakSector(name, position);
        return "broke " + name + " at " + position;
    }

    @Override
    public synchronized void truncate(String name, long length) {
        Inode file = files.getOrDefault(name, new Inode());
        usedBytes = UNCOUNTED;
        file.cached.cut((int) length);
        file.flushed.cut((int) length);
        file.unflushed.clear();
    }

    /** Flips a bit in some file, cuts it short or removes it. Returns what it did. */
    public synchronized String damageAtRandom(RandomGenerator random) {
        if (files.isEmpty()) {
            return "nothing";
        }
        String name = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
        long position = random.nextLong(Math.max(1, list().getOrDefault(name, 0L)));
        switch (random.nextInt(4)) {
            case 0 -> {
                usedBytes = UNCOUNTED;
                files.remove(name);
                flushedFiles.remove(name);
                return "removed " + name;
            }
            case 1 -> {
                truncate(name, position);
                return "cut " + name + " at " + position;
            }
            default -> {
                flipBit(name, position);
                return "flipped " + name + " at " + position;
            }
        }
    }

    @Override
    public synchronized SortedMap<String, Long> list() {
        SortedMap<String, Long> lengths = new TreeMap<>();
        files.forEach((name, file) -> lengths.put(name, (long) file.cached.length));
        return lengths;
    }

    @Override
    public synchronized void create(String name) throws IOException {
        open(name);
        relink(new Relink(null, name, new Inode()));
    }

    @Override
    public synchronized void write(String name, long position, ByteBuffer bytes) throws IOException {
        open(name);
        change();
        Inode file = existing(name);
        long growth = position + bytes.remaining() - file.cached.length;
        if (growth > 0 && growth > freeBytes()) {
            throw new IOException("No space left on device");
        }
        usedBytes = usedBytes() + Math.max(0, growth);
        byte[] written = new byte[bytes.remaining()];
        bytes.get(bytes.position(), written);
        file.cached.put((int) position, written, 0, written.length);
        file.unflushed.add(new Write((int) position, written));
    }

    public synchronized void watchReads(Consumer<Access> listener) {
        onRead = listener;
    }

    @Override
    public synchronized void expectRead(String name, long position, int length) {
        onRead.accept(new Access(true, name, position, length));
    }

    @Override
    public synchronized void read(String name, long position, ByteBuffer into) throws IOException {
        onRead.accept(new Access(false, name, position, into.remaining()));
        open(name);
        long unreadable = existing(name).unreadablePosition;
        if (readsFail || position <= unreadable && unreadable < position + into.remaining()) {
            throw new IOException("Input/output error");
        }
        Contents contents = existing(name).cached;
        if (position < contents.length) {
            into.put(contents.bytes, (int) position, (int) Math.min(into.remaining(), contents.length - position));
        }
    }

    @Override
    public synchronized void sync(String name) throws IOException {
        open(name);
        change();
        Inode file = existing(name);
        file.unflushed.forEach(write -> file.flushed.put(write.position, write.bytes, 0, write.bytes.length));
        file.unflushed.clear();
    }

    @Override
    public synchronized void syncDirectory() throws IOException {
        open(".");
        change();
        unflushedLinks.forEach(link -> apply(link, flushedFiles));
        unflushedLinks.clear();
    }

    @Override
    public synchronized void rename(String from, String to) throws IOException {
        relink(new Relink(from, to, existing(from)));
    }

    @Override
    public synchronized void delete(String name) throws IOException {
        relink(new Relink(name, null, new Inode()));
    }

    @Override
    public synchronized long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    @Override
    public void close() {}

    private void relink(Relink link) throws IOException {
        change();
        usedBytes = UNCOUNTED;
        apply(link, files);
        unflushedLinks.add(link);
    }

    private static void apply(Relink link, Map<String, Inode> directory) {
        if (link.from != null) {
            directory.remove(link.from);
        }
        if (link.to != null) {
            directory.put(link.to, link.file);
        }
    }

    private void change() throws IOException {
        if (changes++ >= failFromChange) {
            throw new IOException("Input/output error");
        }
    }

    private Inode existing(String name) throws NoSuchFileException {
        Inode file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    @Override
    public String toString() {
        return "the simulated disk";
    }
}
