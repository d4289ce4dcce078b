package quire.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Starts this JVM afresh under the same process id. To the disks and the other nodes, that is a crash and a start. */
final class ProcessRestart {
    private static final Path SELF = Path.of("/proc/self");
    private static final int LAST_STANDARD_STREAM = 2;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    private ProcessRestart() {}

    /** Returns only if the system won't do it. */
    static void without(String option) throws IOException {
        if (!Files.isDirectory(SELF)) {
            return;
        }
        List<String> words = Stream.of(Files.readString(SELF.resolve("cmdline")).split("\0"))
                .filter(word -> !word.equals(option))
                .toList();
        try (Arena arena = Arena.ofConfined();
                Stream<Path> open = Files.list(SELF.resolve("fd"))) {
            MemorySegment arguments = arena.allocate(ADDRESS, words.size() + 1);
            for (int i = 0; i < words.size(); i++) {
                arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i)));
            }
            MethodHandle execute = function("execv", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
            MethodHandle control = function(
                    "fcntl",
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2));
            // The JVM's ports and locks would otherwise outlive it.
            for (Path file : open.toList()) {
                int descriptor = Integer.parseInt(file.getFileName().toString());
                if (descriptor > LAST_STANDARD_STREAM) {
                    control.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
                }
            }
            execute.invokeExact(
                    arena.allocateFrom(
                            Files.readSymbolicLink(SELF.resolve("exe")).toString()),
                    arguments);
        } catch (Throwable e) {
            throw new IOException("can't start the node again by itself: " + e, e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor type, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
    }
}
