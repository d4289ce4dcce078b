package quire.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;

/**
 * The files of a node's security folder. Operators' logins are here rather than in the catalog, so that they work before
 * there is a cluster, and while it has no controller.
 *
 * <pre>
 * ca.pem                   the authorities that sign nodes' certificates
 * node.pem, node.key       shown to other nodes, and on the HTTP port
 * public.pem, public.key   shown to Kafka clients; without them, the node's are
 * operators                lines of LOGIN:VERIFIER
 * sqs.key                  the secret from which access keys are made; without it, SQS's API is off
 * </pre>
 */
public final class Secrets {
    public static final String AUTHORITIES = "ca.pem";
    public static final String NODE_CHAIN = "node.pem";
    public static final String NODE_KEY = "node.key";
    public static final String OPERATORS = "operators";
    public static final String SQS_KEY = "sqs.key";

    /** Ends a line of {@link #OPERATORS}, after a colon, if that login may only look. */
    public static final String READ_ONLY = "read-only";

    static final String PUBLIC_CHAIN = "public.pem";
    static final String PUBLIC_KEY = "public.key";

    private Secrets() {}

    /** Writes a file that only its owner can read, all at once. */
    public static void writePrivately(Path file, String text) throws IOException {
        write(file, text, _ -> {});
    }

    /**
     * Replaces a file that a node reads, all at once. It keeps its owner, group and permissions, and a new one belongs
     * to its folder's owner, since the node may not run as whoever calls this. If that can't be done, nothing changes.
     */
    public static void writeForNode(Path link, String text) throws IOException {
        boolean exists = Files.exists(link);
        Path file = exists ? link.toRealPath() : link.toAbsolutePath();
        PosixFileAttributes model = Files.readAttributes(exists ? file : file.getParent(), PosixFileAttributes.class);
        write(file, text, draft -> {
            PosixFileAttributes made = draft.readAttributes();
            // Root can read anything, and shared folders such as /tmp are root's.
            if (!made.owner().equals(model.owner())
                    && (exists || !model.owner().getName().equals("root"))) {
                draft.setOwner(model.owner());
            }
            if (exists) {
                draft.setGroup(model.group());
                draft.setPermissions(model.permissions());
            }
        });
    }

    private interface Ownership {
        void giveTo(PosixFileAttributeView draft) throws IOException;
    }

    private static void write(Path file, String text, Ownership ownership) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
        try {
            Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            ownership.giveTo(Files.getFileAttributeView(draft, PosixFileAttributeView.class));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        // Or a power cut could bring a revoked login back.
        try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
            folder.force(true);
        }
    }
}
