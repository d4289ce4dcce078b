package quire.system.faults;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import quire.system.NodeProcess;
import quire.system.Processes;

/** Makes a node's flushes slow or fail, or its reads fail, through a small preloaded library: see flush-hook.c. */
final class FlushHook {
    private final Path directory;
    private final Path library;

    FlushHook(Path directory) throws IOException {
        this.directory = directory;
        library = directory.resolve("flush-hook.so");
        try (InputStream source = Objects.requireNonNull(FlushHook.class.getResourceAsStream("flush-hook.c"))) {
            Processes.run(
                            new String(source.readAllBytes(), StandardCharsets.UTF_8),
                            List.of("cc", "-shared", "-fPIC", "-o", library.toString(), "-x", "c", "-", "-ldl"))
                    .checked();
        }
    }

    /** The command prefix that installs the hook in a node. */
    List<String> wrapper(int node) {
        return List.of(
                "env",
                "LD_PRELOAD=" + library,
                "FLUSH_HOOK_FILE=" + orders(node),
                "READ_HOOK_FILE=" + readOrders(node));
    }

    void delay(NodeProcess node, Duration eachFlush) throws IOException {
        Files.writeString(orders(node.id()), Long.toString(eachFlush.toMillis()));
    }

    /** Each flush takes as long as a disk of this speed would for what the file was given since the last. */
    void limit(NodeProcess node, long bytesPerSecond) throws IOException {
        Files.writeString(orders(node.id()), "0 " + bytesPerSecond);
    }

    void fail(NodeProcess node) throws IOException {
        Files.writeString(orders(node.id()), "-1");
    }

    void failReads(NodeProcess node) throws IOException {
        failReads(node, "");
    }

    void failReads(NodeProcess node, String partOfPath) throws IOException {
        Files.writeString(readOrders(node.id()), partOfPath);
    }

    void restore(NodeProcess node) throws IOException {
        Files.deleteIfExists(readOrders(node.id()));
        Files.deleteIfExists(orders(node.id()));
    }

    private Path readOrders(int node) {
        return directory.resolve("read-orders-" + node);
    }

    private Path orders(int node) {
        return directory.resolve("flush-orders-" + node);
    }
}
