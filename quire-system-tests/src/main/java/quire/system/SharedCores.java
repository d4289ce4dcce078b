package quire.system;

import java.util.List;

/** JVM flags for a fault test's recording clients, which share this machine with the nodes. The nodes get none. */
public final class SharedCores {
    private static final int FEW = 4;

    private SharedCores() {}

    /**
     * On a few cores, half a dozen young JVMs spend their time compiling, and a test would time that rather than the
     * failover. See journal/independent-review.md.
     */
    public static List<String> javaFlags() {
        return Runtime.getRuntime().availableProcessors() <= FEW ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    }
}
