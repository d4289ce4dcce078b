package quire.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;

@Command(
        name = "given-up",
        description =
                "Print the messages that an accepted loss has set aside in a file, or left in the bucket. The node may be running.",
        footer =
                "%nExamples:%n  quire journal given-up /var/lib/quire/store/given-up-1048576-0-99-e3 --json%n  quire journal given-up copy-of-bucket --partition-id 1048576 --json")
public final class GivenUpCommand implements Callable<Integer> {
    /** @param transaction how the file says that it ended, if the message was written in one */
    record Message(
            String partition,
            long offset,
            long timestamp,
            @Nullable String keyBase64,
            @Nullable String valueBase64,
            List<Header> headers,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String transaction) {}

    /** A key may come more than once. */
    record Header(String key, @Nullable String valueBase64) {}

    private interface Source {
        /** The action also gets the partition's name. Damage is a {@link CommandFailure}, after what can be read. */
        void forEachBatch(BiConsumer<String, RecordBatch> action) throws IOException;
    }

    @Parameters(
            paramLabel = "FILE",
            description = "A given-up-... file in a node's store, or a folder with a copy of the bucket's objects.")
    Path file;

    @Option(
            names = "--partition-id",
            paramLabel = "ID",
            description = "With a folder, the partition as the preview of the loss named it.")
    @Nullable
    Long partitionId;

    @Mixin
    Output output;

    /** By producer and offset. */
    private final Map<Long, NavigableMap<Long, String>> markers = new HashMap<>();

    @Override
    public Integer call() throws IOException {
        Source source = source();
        try {
            source.forEachBatch((_, batch) -> noteIfMarker(batch));
        } catch (CommandFailure _) {
            // The damage is reported after the messages before it.
        }
        source.forEachBatch((partition, batch) -> {
            if (!batch.isControlBatch()) {
                batch.forEach(message -> print(partition, message, outcomeOf(batch)));
            }
        });
        if (System.out.checkError()) {
            throw new CommandFailure("the messages could not all be written");
        }
        return 0;
    }

    private Source source() throws IOException {
        if (partitionId != null) {
            return BucketCopy.of(file, partitionId)::forEachBatch;
        }
        if (!Files.isRegularFile(file) || !String.valueOf(file.getFileName()).startsWith("given-up-")) {
            throw new CommandFailure(file + " is not one of the given-up-... files in a node's store"
                    + (Files.isDirectory(file) ? "; a copy of the bucket needs --partition-id" : ""));
        }
        return this::forEachBatchInFile;
    }

    private void forEachBatchInFile(BiConsumer<String, RecordBatch> action) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            String partition = readLine(in);
            while (readBatch(in) instanceof RecordBatch batch) {
                action.accept(partition, batch);
            }
        }
    }

    private void noteIfMarker(RecordBatch batch) {
        if (batch.isControlBatch()) {
            boolean commits = ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.COMMIT;
            markersOf(batch).put(batch.lastOffset(), commits ? "committed" : "aborted");
        }
    }

    private @Nullable String outcomeOf(RecordBatch batch) {
        if (!batch.isTransactional()) {
            return null;
        }
        return markersOf(batch).higherEntry(batch.lastOffset()) instanceof Map.Entry<Long, String> next
                ? next.getValue()
                : "undecided";
    }

    private NavigableMap<Long, String> markersOf(RecordBatch batch) {
        return markers.computeIfAbsent(batch.producerId(), _ -> new TreeMap<>());
    }

    private static String readLine(InputStream in) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
            line.write(next);
        }
        return line.toString(UTF_8);
    }

    /** Null at the end of the file. */
    private @Nullable RecordBatch readBatch(InputStream in) throws IOException {
        byte[] head = in.readNBytes(Records.LOG_OVERHEAD);
        if (head.length == 0) {
            return null;
        }
        int length =
                head.length < Records.LOG_OVERHEAD ? 0 : ByteBuffer.wrap(head).getInt(Records.SIZE_OFFSET);
        byte[] rest = in.readNBytes(Math.clamp(length, 0, LetterRoom.MAX_STORED_BYTES));
        var bytes = ByteBuffer.allocate(head.length + rest.length)
                .put(head)
                .put(rest)
                .flip();
        if (length < BatchBytes.HEADER_BYTES - Records.LOG_OVERHEAD
                || !(MemoryRecords.readableRecords(bytes).firstBatch() instanceof RecordBatch batch)
                || !batch.isValid()) {
            throw new CommandFailure(file + " is damaged after the last message shown");
        }
        return batch;
    }

    private void print(String partition, Record message, @Nullable String outcome) {
        output.printLine(
                new Message(
                        partition,
                        message.offset(),
                        message.timestamp(),
                        base64(message.key()),
                        base64(message.value()),
                        Arrays.stream(message.headers())
                                .map(header -> new Header(header.key(), base64(Utils.wrapNullable(header.value()))))
                                .toList(),
                        outcome),
                () -> partition + " " + message.offset() + " " + (outcome == null ? "" : "[" + outcome + "] ")
                        + (message.hasValue() ? Utils.utf8(message.value()) : ""));
    }

    private static @Nullable String base64(@Nullable ByteBuffer bytes) {
        return bytes == null ? null : Base64.getEncoder().encodeToString(Utils.toArray(bytes));
    }
}
