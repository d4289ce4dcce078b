package quire.storage.checkpoint;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import quire.storage.disk.Disk;

/** Makes and reads checkpoints for the fuzz test. */
public final class CheckpointInputs {
    private CheckpointInputs() {}

    public static ByteBuffer sample(Disk disk) throws IOException {
        ByteBuffer frame = Objects.requireNonNull(CheckpointReader.readNewest(disk, disk.list(), Arena.global()))
                .checkpoint()
                .encodeAsFrame();
        return frame.position(FrameCheck.HEADER_BYTES).slice();
    }

    public static void read(ByteBuffer bytes) throws IOException {
        Checkpoint.decodeLast(List.of(bytes)).replicas().forEach(image -> image.toContents(part -> part));
    }
}
