package quire.quorum;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import quire.model.ByteReader;

/**
 * What a voter keeps on disk beside Ratis's files, in a {@link ChecksummedFile}.
 *
 * <pre>
 * byte size field
 *    0    4 nodeId
 *    4    8 clusterId  0 until it founds or joins one
 *   12    8 termFloor  stands in for votes that Ratis's own file may have forgotten
 *   20    1 disk
 * </pre>
 */
record Identity(int nodeId, long clusterId, long termFloor, DiskState disk) {
    private static final String FILE_NAME = "voter";
    private static final int SIZE_BYTES = 21;

    /** Returns nothing if the file is missing or damaged. */
    static Optional<Identity> load(Path directory) throws IOException {
        if (!exists(directory)) {
            return Optional.empty();
        }
        return ChecksummedFile.read(directory.resolve(FILE_NAME))
                .map(ByteReader::new)
                .map(in -> new Identity(in.int32(), in.int64(), in.int64(), in.constant(DiskState.values())));
    }

    static boolean exists(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    Identity save(Path directory) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(SIZE_BYTES);
        out.putInt(nodeId).putLong(clusterId).putLong(termFloor).put((byte) disk.code());
        ChecksummedFile.write(directory.resolve(FILE_NAME), out.array());
        return this;
    }

    Identity inCluster(long id) {
        return new Identity(nodeId, id, termFloor, disk);
    }

    Identity withTermFloor(long floor) {
        return new Identity(nodeId, clusterId, floor, disk);
    }

    Identity with(DiskState state) {
        return new Identity(nodeId, clusterId, termFloor, state);
    }
}
