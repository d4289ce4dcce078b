package quire.system.faults;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import quire.system.Directories;
import quire.system.Processes;

/** One node's own ext4 file system, in a sparse file, so that it can fill up or lose power alone. */
final class LoopDisk {
    private static final String SIZE = "8G";
    private static final long LOOP_DEVICE_MAJOR = 7;
    private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
    private static final int WITHOUT_FLUSHING_DATA_OR_JOURNAL = 2;

    private final Path image;
    private final Path mountPoint;
    private int fillers;

    LoopDisk(Path mountPoint) {
        this.mountPoint = mountPoint;
        image = Path.of(mountPoint + ".image");
        Processes.run("mkdir", mountPoint.toString()).checked();
        String lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        Processes.run("mkfs.ext4", "-q", "-m0", "-E", lazily, image.toString(), SIZE)
                .checked();
        mount();
    }

    /** Takes all the space that is free now. Allocating writes nothing, so the image stays small. */
    void fill() {
        Processes.run("mkdir", "-p", filler().toString());
        // It fails for lack of space, and keeps what it got.
        Processes.run(
                "fallocate", "--length", SIZE, filler().resolve("" + fillers++).toString());
    }

    void free() {
        Directories.delete(filler());
    }

    /** From now on nothing reaches the device, so all that was not flushed is lost. Then kill, and {@link #powerOn}. */
    void powerOff() {
        try (Arena arena = Arena.ofConfined()) {
            long device = (Long) Files.getAttribute(mountPoint, "unix:dev");
            if (!Sandbox.isInside() || (device >> 8 & 0xfff) != LOOP_DEVICE_MAJOR) {
                throw new IllegalStateException("refusing to shut down a file system that is not ours");
            }
            int descriptor = (int) libc("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                    .invokeExact(arena.allocateFrom(mountPoint.toString()), 0);
            MemorySegment how = arena.allocateFrom(JAVA_INT, WITHOUT_FLUSHING_DATA_OR_JOURNAL);
            int result = (int) libc("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                    .invokeExact(descriptor, EXT4_IOC_SHUTDOWN, how);
            libc("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
            if (result != 0) {
                throw new IOException("the kernel refused");
            }
        } catch (Throwable e) {
            throw new IllegalStateException("could not shut down " + mountPoint, e);
        }
    }

    void powerOn() {
        Processes.run("umount", mountPoint.toString()).checked();
        mount();
    }

    /** The space returns when the sandbox ends. */
    void discard() {
        Directories.delete(image);
    }

    private void mount() {
        Processes.run("mount", "-o", "loop,noinit_itable,discard", image.toString(), mountPoint.toString())
                .checked();
    }

    private Path filler() {
        return mountPoint.resolve("filler");
    }

    private static MethodHandle libc(String function, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
    }
}
