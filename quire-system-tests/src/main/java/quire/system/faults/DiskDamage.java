package quire.system.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import quire.system.Directories;
import quire.system.Processes;

/** Harms a node's files without knowing their formats. */
final class DiskDamage {
    private static final int BLOCK_BYTES = 4096;
    private static final int FLIPS_PER_FILE = 3;

    private DiskDamage() {}

    /** Of a running node this is no snapshot: its files are copied at different moments, and some vanish meanwhile. */
    static void copy(Path from, Path to) {
        Directories.delete(to);
        Processes.Result result = Processes.run("cp", "-a", from.toString(), to.toString());
        if (!Files.exists(to)) {
            result.checked();
        }
    }

    static void restore(Path copy, Path data) {
        Directories.delete(data);
        Processes.run("mv", copy.toString(), data.toString()).checked();
    }

    /** Returns what it did. */
    static List<String> flipBytes(Path data, Random random) throws IOException {
        List<String> done = new ArrayList<>();
        for (Path path : victims(data, random)) {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                long used = usedBytes(file);
                for (int i = 0; i < FLIPS_PER_FILE && used > 0; i++) {
                    long position = random.nextLong(used);
                    file.seek(position);
                    int flipped = file.read() ^ 1 << random.nextInt(Byte.SIZE);
                    file.seek(position);
                    file.write(flipped);
                    done.add("flipped byte %d of %d in %s".formatted(position, used, data.relativize(path)));
                }
            }
        }
        return done;
    }

    /** Returns what it did. */
    static List<String> truncate(Path data, Random random) throws IOException {
        List<String> done = new ArrayList<>();
        for (Path path : victims(data, random)) {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                long used = usedBytes(file);
                if (used > 0) {
                    file.setLength(random.nextInt(5) == 0 ? 0 : random.nextLong(used));
                    done.add("cut %s from %d to %d".formatted(data.relativize(path), used, file.length()));
                }
            }
        }
        return done;
    }

    /**
     * The largest file and a random share of the rest. Harming all of them every time would only test one path: a
     * broken identity file makes a node start afresh, and hides the subtler damage.
     */
    private static List<Path> victims(Path data, Random random) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(data, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                files.add(file);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
                return FileVisitResult.CONTINUE;
            }
        });
        Collections.sort(files);
        Path largest = Collections.max(
                files, Comparator.comparingLong(file -> file.toFile().length()));
        double share = random.nextDouble(0.2, 1.1);
        return files.stream()
                .filter(file -> (random.nextDouble() < share || file.equals(largest)) && Files.exists(file))
                .toList();
    }

    /** Leaves out the zeros at the end of a preallocated file, where damage would be harmless. */
    private static long usedBytes(RandomAccessFile file) throws IOException {
        byte[] block = new byte[BLOCK_BYTES];
        for (long end = file.length(); end > 0; end -= BLOCK_BYTES) {
            long start = Math.max(0, end - BLOCK_BYTES);
            file.seek(start);
            for (int i = file.read(block, 0, (int) (end - start)) - 1; i >= 0; i--) {
                if (block[i] != 0) {
                    return start + i + 1;
                }
            }
        }
        return 0;
    }
}
