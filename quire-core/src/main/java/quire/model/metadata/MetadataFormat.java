package quire.model.metadata;

import java.util.function.Consumer;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.codec.NewerFormatException;

/** The first byte of a commit, a snapshot and a catalog image. It rises only if something is changed other than by adding. */
final class MetadataFormat {
    static final int VERSION = 3;

    private MetadataFormat() {}

    static ByteWriter start() {
        return new ByteWriter().int8(VERSION);
    }

    /** For what holds the whole catalog. The body is run twice. */
    static byte[] large(Consumer<ByteWriter> body) {
        return ByteWriter.large(out -> body.accept(out.int8(VERSION)));
    }

    /** Returns a reader of what follows the version. */
    static ByteReader open(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int version = in.int8();
        if (version > VERSION) {
            throw new NewerFormatException("metadata in format " + version);
        }
        if (version < VERSION) {
            throw new MalformedException("the metadata is in format %d, but this version of Quire reads only format %d"
                    .formatted(version, VERSION));
        }
        return in;
    }
}
