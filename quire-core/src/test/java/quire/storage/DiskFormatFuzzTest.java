package quire.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.model.MalformedException;

/**
 * The target of {@code bin/fuzz disk}, and a replay of its seeds and findings. An input's first byte says what the rest
 * is: the inside of a checkpoint, index block or record, as if its checksum were right; or damage to a whole store.
 */
public class DiskFormatFuzzTest {
    private static final byte CHECKPOINT = 0;
    private static final byte INDEX_BLOCK = 1;
    private static final byte RECORD = 2;
    private static final byte DAMAGE = 3;

    /** Which file, where, and four bytes to put there or zeros to cut it short. */
    private static final int BLOW_BYTES = 7;

    private static SimulatedDisk sound = new SimulatedDisk();

    @Test
    void seedsAndFindingsDoNoHarm(@TempDir Path corpus) throws IOException {
        fuzzerInitialize(new String[] {corpus.toString()});
        try (Stream<Path> inputs = Stream.concat(Files.list(corpus), Files.list(Path.of("src/test/resources/fuzz")))) {
            for (Path input : inputs.toList()) {
                fuzzerTestOneInput(Files.readAllBytes(input));
            }
        }
    }

    /** Writes the seeds into the folder that is named. */
    public static void fuzzerInitialize(String[] folder) throws IOException {
        Workload workload = new Workload(1);
        workload.run(100);
        workload.produceMix(80);
        sound = workload.disk().copy();
        List<byte[]> seeds = new ArrayList<>();
        seeds.add(seed(
                CHECKPOINT,
                ByteBuffer.wrap(Objects.requireNonNull(CheckpointFiles.readNewest(sound, sound.list(), Arena.global()))
                        .checkpoint()
                        .encode())));
        ByteBuffer block = ByteBuffer.allocate(IndexBlock.MAX_BYTES);
        IndexBlock.write(
                List.of(new IndexEntry(1, 2, 3, 4, 500, 6, 7, 800, 1, 9, 0)), IndexBlock.LEAF, "run", 0, block);
        seeds.add(seed(INDEX_BLOCK, block.flip()));
        for (LogRecord.Kind kind : LogRecord.Kind.values()) {
            seeds.add(seed(
                    RECORD,
                    LogRecord.startHeader(ByteBuffer.allocate(160), kind, 1).clear()));
        }
        IntStream.range(0, sound.list().size())
                .forEach(file -> seeds.add(new byte[] {DAMAGE, (byte) file, 0, 20, 1, 2, 3, 4}));
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(folder[0], "seed-" + i), seeds.get(i));
        }
    }

    private static byte[] seed(byte kind, ByteBuffer rest) {
        return ByteBuffer.allocate(1 + rest.remaining()).put(kind).put(rest).array();
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        if (input.length == 0) {
            return;
        }
        byte[] rest = Arrays.copyOfRange(input, 1, input.length);
        if (input[0] == DAMAGE) {
            openAfterDamage(ByteBuffer.wrap(rest));
            return;
        }
        try {
            switch (input[0]) {
                case CHECKPOINT ->
                    Checkpoint.decodeLast(List.of(ByteBuffer.wrap(rest)))
                            .replicas()
                            .forEach(Checkpoint.ReplicaImage::toHoldings);
                case INDEX_BLOCK -> readBlock(rest);
                default -> readRecord(ByteBuffer.wrap(rest));
            }
        } catch (MalformedException | IOException _) {
            // As it should be.
        }
    }

    private static void readBlock(byte[] bytes) {
        var block = new IndexBlock(Arrays.copyOf(bytes, Math.max(5, bytes.length)));
        while (block.next() != null) {}
    }

    private static void readRecord(ByteBuffer bytes) throws IOException {
        if (bytes.limit() < LogRecord.HEADER_BYTES || LogRecord.claimedLength(bytes.putInt(4, bytes.limit()), 0) == 0) {
            return;
        }
        var record = new LogRecord(0, bytes);
        switch (record.kind()) {
            case IDENTITY -> Identity.read(record.body());
            case BATCH -> List.of(record.entry(), record.indexEntry(), record.committedEnd());
            case COPY -> List.of(record.batch(), record.indexEntry());
            case CONTROL -> List.of(record.committedEnd(), record.entry());
            case TRUNCATE, INSTALL, REWRITE -> List.of(record.committedEnd(), record.afterCommittedEnd());
            case CREATE, DROP, MARK, END -> {}
        }
    }

    /** Whatever the damage, the store must start, and keep running. */
    private static void openAfterDamage(ByteBuffer blows) throws IOException {
        SimulatedDisk disk = sound.copy();
        List<String> names = List.copyOf(disk.list().keySet());
        while (blows.remaining() >= BLOW_BYTES) {
            String name = names.get(Byte.toUnsignedInt(blows.get()) % names.size());
            long position = Short.toUnsignedInt(blows.getShort())
                    % (Objects.requireNonNull(disk.list().get(name)) + 1);
            int bytes = blows.getInt();
            if (bytes == 0) {
                disk.truncate(name, position);
            } else {
                disk.write(name, position, ByteBuffer.allocate(4).putInt(0, bytes));
            }
        }
        var running = new RunningStore(disk, StoreConfig.tiny(1), new SplittableRandom(1));
        running.runFor(1000);
        assertThat(running.failures).isEmpty();
        new StoreInspector(disk).verify();
    }
}
