package quire.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import quire.model.Login;
import quire.model.Tenant;

/**
 * What a node's security folder held at one moment. Operators' logins are here rather than in the catalog, so that they
 * work before there is a cluster, and while it has no controller.
 *
 * <pre>
 * ca.pem                   whoever has a certificate from one of these authorities is a node
 * node.pem, node.key       shown to other nodes, and on the HTTP port
 * public.pem, public.key   shown to Kafka clients; without them, the node's are
 * operators                lines of LOGIN:VERIFIER
 * </pre>
 */
public final class Secrets {
    public static final String AUTHORITIES = "ca.pem";
    public static final String NODE_CHAIN = "node.pem";
    public static final String NODE_KEY = "node.key";
    public static final String OPERATORS = "operators";
    private static final String PUBLIC_CHAIN = "public.pem";
    private static final String PUBLIC_KEY = "public.key";

    final Map<String, String> files;
    final SSLContext forNodes;
    final SSLContext forClients;
    final SortedMap<String, Login> operators = new TreeMap<>();

    /** The same on every node, and unknown to tenants. */
    final byte[] decoySecret;

    Secrets(Map<String, String> files) throws IOException {
        this.files = files;
        try {
            forNodes = Pem.context(file(NODE_CHAIN), file(NODE_KEY), file(AUTHORITIES));
            forClients = files.containsKey(PUBLIC_CHAIN)
                    ? Pem.context(file(PUBLIC_CHAIN), file(PUBLIC_KEY), file(AUTHORITIES))
                    : forNodes;
            file(OPERATORS)
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .forEach(this::addOperator);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (operators.isEmpty()) {
            throw new IOException(OPERATORS + " lists nobody; `quire operator add` adds a login");
        }
        decoySecret =
                Scram.SHA_256.hash(operators.firstEntry().getValue().verifier().getBytes(UTF_8));
    }

    static Map<String, String> readFiles(Path folder) throws IOException {
        Map<String, String> files = new HashMap<>();
        for (String name : List.of(AUTHORITIES, NODE_CHAIN, NODE_KEY, OPERATORS, PUBLIC_CHAIN, PUBLIC_KEY)) {
            if (Files.exists(folder.resolve(name))) {
                files.put(name, Files.readString(folder.resolve(name)));
            }
        }
        return files;
    }

    /** Writes a file that only its owner can read, all at once. */
    public static void writePrivately(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
        Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** What a Kafka client of this cluster should trust. */
    String trustedByClients() {
        return files.getOrDefault(AUTHORITIES, "") + "\n" + files.getOrDefault(PUBLIC_CHAIN, "");
    }

    private void addOperator(String line) {
        String[] parts = line.split(":", 2);
        if (parts.length < 2
                || !Login.isLegalName(parts[0])
                || !Login.tenantOf(parts[0]).equals(Tenant.OPERATOR)) {
            throw new IllegalArgumentException(
                    OPERATORS + " takes lines of operator:VERIFIER or operator.NAME:VERIFIER");
        }
        operators.put(parts[0], new Login(parts[0], Verifier.decode(parts[1]).encode()));
    }

    private String file(String name) throws IOException {
        String text = files.get(name);
        if (text == null) {
            throw new IOException("it has no " + name);
        }
        return text;
    }
}
