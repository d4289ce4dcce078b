package quire.node.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Controllers;
import quire.quorum.disk.ChecksummedFile;

/** The controllers and the number of nodes as a node last knew them, for the time before it has metadata. It is only a hint, so a bad file is passed over. */
public final class KnownControllersFile {
    static final String NAME = "controllers.known";
    private static final Logger LOG = LoggerFactory.getLogger(KnownControllersFile.class);

    private final Path file;
    private volatile Known known;

    /** @param nodes 0 if an earlier release wrote the file */
    private record Known(List<Controllers.Seat> voters, int nodes) {}

    public KnownControllersFile(Path data) {
        file = data.resolve(NAME);
        known = read(file);
    }

    private static Known read(Path file) {
        try {
            return ChecksummedFile.read(file)
                    .map(ByteReader::new)
                    .map(in -> new Known(in.structs(Controllers.Seat::read), in.isAtEnd() ? 0 : in.int32()))
                    .orElse(new Known(List.of(), 0));
        } catch (IOException _) {
            return new Known(List.of(), 0);
        }
    }

    public List<Controllers.Seat> known() {
        return known.voters();
    }

    public int nodeCount() {
        return known.nodes();
    }

    public void keep(List<Controllers.Seat> voters, int nodes, Executor disk) {
        var now = new Known(voters, nodes);
        if (!voters.isEmpty() && !now.equals(known)) {
            known = now;
            disk.execute(() -> {
                try {
                    ChecksummedFile.write(
                            file,
                            new ByteWriter()
                                    .structs(voters, Controllers.Seat::write)
                                    .int32(nodes)
                                    .toArray());
                } catch (IOException e) {
                    LOG.warn("Could not save the controllers in {}: {}", file, e.toString());
                }
            });
        }
    }
}
