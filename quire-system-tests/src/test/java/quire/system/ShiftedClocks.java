package quire.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;

/** Runs a cluster's nodes under libfaketime, which shifts each one's wall clock by what a file says. */
public final class ShiftedClocks {
    /** A node may take so long to see a shift. */
    public static final Duration CLOCK_CACHE = Duration.ofSeconds(1);

    /** The dynamic linker replaces {@code $LIB} with this machine's folder of libraries. */
    private static final String PRELOAD = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final TestCluster cluster;

    /** Before the cluster starts. */
    public ShiftedClocks(TestCluster cluster) {
        this.cluster = cluster;
        cluster.placedBy(this::withItsOwnClock);
    }

    public static boolean areAvailable() {
        return Processes.run("env", PRELOAD, "true").err().isEmpty();
    }

    private Placement withItsOwnClock(int node) {
        writeShift(node, Duration.ZERO);
        return new Placement(
                "127.0.0.1", cluster.sparePort(), cluster.directory().resolve("node-" + node), wrapper(node));
    }

    public List<String> wrapper(int node) {
        return List.of(
                "env",
                PRELOAD,
                "FAKETIME_TIMESTAMP_FILE=" + clockFile(node),
                "FAKETIME_CACHE_DURATION=" + CLOCK_CACHE.toSeconds(),
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                // Keeps libfaketime out of the JVM's timed waits too.
                "FAKETIME_FORCE_MONOTONIC_FIX=0");
    }

    /** Replaces the file in one step, since the node may be reading it. */
    public void writeShift(int node, Duration ahead) {
        try {
            Path next = Files.writeString(cluster.directory().resolve("next-clock"), "+" + ahead.toSeconds() + "\n");
            Files.move(next, clockFile(node), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path clockFile(int node) {
        return cluster.directory().resolve("clock-" + node);
    }
}
