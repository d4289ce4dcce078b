package quire.testrunner;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The means that this machine and user have to keep jobs apart. Jobs run without those that are missing. */
final class Machine {
    private static final List<String> DIE_WITH_PARENT = List.of("setpriv", "--pdeathsig", "KILL");
    private static final List<String> LOWEST_PRIORITY = List.of("chrt", "--idle", "0");
    /** The shell stays as the namespace's first process, to reap the nodes that tests leave to run on their own. */
    private static final List<String> NAMESPACES = Stream.concat(
                    Stream.of("unshare --net --mount --pid --fork --kill-child --mount-proc bash -c".split(" ")),
                    Stream.of("PATH=$PATH:/usr/sbin ip link set lo up && \"$@\"; exit", "job"))
            .toList();

    private static final Path MEMORY = Path.of("/dev/shm");
    private static final Path DISK = Path.of(System.getProperty("java.io.tmpdir"));
    private static final long MEMORY_BYTES_PER_CORE = 1L << 30;

    private final boolean canPin = succeeds(List.of("taskset", "--version"));
    private final boolean canYield = succeeds(concat(LOWEST_PRIORITY, List.of("true")));
    private final boolean canTie = succeeds(concat(DIE_WITH_PARENT, List.of("true")));
    private final boolean hasNamespaces = succeeds(concat(NAMESPACES, List.of("true")));
    private final boolean hasMemoryFiles;

    Machine(int cores) {
        hasMemoryFiles = canUseMemory(cores);
    }

    boolean canUseIdleTime() {
        return canYield;
    }

    /** Wraps a command, so that it keeps to these cores, or with none to idle time, and ends when the thread that starts it does. */
    List<String> pinned(List<Integer> cores, List<String> command) {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        List<String> wrapper = new ArrayList<>(canTie ? DIE_WITH_PARENT : List.of());
        if (cores.isEmpty()) {
            wrapper.addAll(LOWEST_PRIORITY);
        } else if (canPin) {
            wrapper.addAll(List.of("taskset", "-c", list));
        }
        return concat(wrapper, command);
    }

    /** Wraps a command, so that it has its own ports and none of its processes outlive it. */
    List<String> isolated(List<String> command) {
        return hasNamespaces ? concat(NAMESPACES, command) : command;
    }

    Path newScratchFolder(boolean onRealDisk) throws IOException {
        return Files.createTempDirectory(onRealDisk || !hasMemoryFiles ? DISK : MEMORY, "quire-test-");
    }

    @Override
    public String toString() {
        return (canPin ? "pinned" : "not pinned")
                + (hasNamespaces ? ", in namespaces" : ", without namespaces")
                + (hasMemoryFiles ? ", with temporary files in memory" : ", with temporary files on disk");
    }

    /** Netty and the tests run native code from temporary files, which a {@code noexec} mount forbids. */
    private static boolean canUseMemory(int cores) {
        try {
            var executable = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
            Path trial = Files.createTempFile(MEMORY, "quire-test-", "", executable);
            boolean usable = Files.isExecutable(trial)
                    && Files.getFileStore(trial).getUsableSpace() >= cores * MEMORY_BYTES_PER_CORE;
            Files.delete(trial);
            return usable;
        } catch (IOException missing) {
            return false;
        }
    }

    static boolean succeeds(List<String> command) {
        try {
            var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
            return builder.start().onExit().join().exitValue() == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
