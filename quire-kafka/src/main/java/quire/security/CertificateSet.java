package quire.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The certificates that a node shows and trusts.
 *
 * @param files their texts, by name
 * @param forClients the same as the node's, unless there is a public one
 */
record CertificateSet(Map<String, String> files, OwnCertificate forNodes, OwnCertificate forClients) {
    static Map<String, String> readFiles(Path folder) throws IOException {
        Map<String, String> files = new HashMap<>();
        for (String name : List.of(
                Secrets.AUTHORITIES, Secrets.NODE_CHAIN, Secrets.NODE_KEY, Secrets.PUBLIC_CHAIN, Secrets.PUBLIC_KEY)) {
            try {
                files.put(name, Files.readString(folder.resolve(name), ISO_8859_1));
            } catch (NoSuchFileException _) {
                // Whether it is needed shows later.
            } catch (IOException e) {
                throw new IOException(name + " can't be read: " + e, e);
            }
        }
        return files;
    }

    /** @param inUse a certificate that is among these may have expired, or it would hold up every other change */
    static CertificateSet of(Map<String, String> files, Map<String, String> inUse, String host, Instant now)
            throws IOException {
        try {
            OwnCertificate node = own(files, Secrets.NODE_CHAIN, Secrets.NODE_KEY, host);
            var set = new CertificateSet(
                    files,
                    node,
                    files.containsKey(Secrets.PUBLIC_CHAIN)
                            ? own(files, Secrets.PUBLIC_CHAIN, Secrets.PUBLIC_KEY, host)
                            : node);
            for (OwnCertificate own : set.shown()) {
                if (!Objects.equals(files.get(own.file()), inUse.get(own.file()))) {
                    own.requireValidAt(now);
                }
            }
            return set;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    List<OwnCertificate> shown() {
        return Stream.of(forNodes, forClients).distinct().toList();
    }

    private static OwnCertificate own(Map<String, String> files, String chain, String key, String host)
            throws GeneralSecurityException, IOException {
        return new OwnCertificate(chain, text(files, chain), text(files, key), text(files, Secrets.AUTHORITIES), host);
    }

    private static String text(Map<String, String> files, String name) throws IOException {
        String text = files.get(name);
        if (text == null) {
            throw new IOException("it has no " + name);
        }
        return text;
    }
}
