package quire.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Tells Linux which bytes of a file are about to be read, so that it fetches those and no more. Left to itself it takes
 * a read beside cached pages for a sequential one, and fetches megabytes of other partitions' batches ahead of it.
 *
 * <p>The JDK doesn't give out its descriptors, so this has one of its own. It is only advice, so errors are ignored.
 */
final class ExactReads {
    private static final boolean IS_SUPPORTED = "Linux".equals(System.getProperty("os.name"));
    private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
    private static final int WILL_NEED = 3;

    /** Apart, so that a node that never reads a backlog doesn't pay for linking. */
    private static final class Libc {
        static final MethodHandle OPEN =
                link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle ADVISE =
                link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        private static MethodHandle link(String name, FunctionDescriptor type, Linker.Option... options) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
        }
    }

    private interface Call {
        int make() throws Throwable;
    }

    private final Path path;
    private volatile int descriptor = -1;

    ExactReads(Path path) {
        this.path = path;
    }

    void expect(long position, long length) {
        int file = descriptor < 0 ? open() : descriptor;
        if (file >= 0) {
            call(() -> (int) Libc.ADVISE.invokeExact(file, position, length, WILL_NEED));
        }
    }

    private synchronized int open() {
        if (descriptor < 0 && IS_SUPPORTED) {
            try (Arena arena = Arena.ofConfined()) {
                descriptor = call(() ->
                        (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), READ_ONLY_AND_CLOSE_ON_EXEC));
            }
        }
        return descriptor;
    }

    /** Once, when no other call is under way or to come. */
    void close() {
        if (descriptor >= 0) {
            call(() -> (int) Libc.CLOSE.invokeExact(descriptor));
        }
    }

    private static int call(Call call) {
        try {
            return call.make();
        } catch (Throwable refused) {
            return -1;
        }
    }
}
