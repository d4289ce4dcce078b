package quire.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills a security folder for nodes on this machine. The JDK can sign certificates only through its keytool. */
public final class DevelopmentSecrets {
    /** For a store that lives for a moment, in a folder that only we can read. */
    private static final String STORE_PASSWORD = "transient";

    private DevelopmentSecrets() {}

    /** Makes an authority and one certificate for localhost and these IPv4 addresses, and throws the authority's key away. */
    public static void makeCertificates(Path folder, String... addresses) throws IOException {
        Files.createDirectories(folder);
        Path scratch = Files.createTempDirectory("quire-keys");
        Path file = scratch.resolve("keys.p12");
        try {
            generate(file, "-alias ca -dname CN=quire-development-authority -ext bc:c -ext ku:c=keyCertSign");
            generate(
                    file,
                    "-alias node -signer ca -dname CN=quire-node -ext eku=serverAuth,clientAuth -ext "
                            + alternativeNames(addresses));
            KeyStore store = KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
            byte[] key = store.getKey("node", STORE_PASSWORD.toCharArray()).getEncoded();
            Secrets.writePrivately(folder.resolve(Secrets.NODE_KEY), Pem.encode("PRIVATE KEY", key));
            Files.writeString(
                    folder.resolve(Secrets.NODE_CHAIN),
                    Pem.encode("CERTIFICATE", store.getCertificate("node").getEncoded()));
            Files.writeString(
                    folder.resolve(Secrets.AUTHORITIES),
                    Pem.encode("CERTIFICATE", store.getCertificate("ca").getEncoded()));
        } catch (GeneralSecurityException e) {
            throw new IOException("can't read what keytool made: " + e, e);
        } finally {
            Files.deleteIfExists(file);
            Files.delete(scratch);
        }
    }

    /** In DER, since keytool can't otherwise be given the addresses' IPv6 forms, which kafkajs is sent to. */
    private static String alternativeNames(String... addresses) {
        String names = "8209" + HexFormat.of().formatHex("localhost".getBytes(UTF_8))
                + Stream.concat(Stream.of("127.0.0.1"), Stream.of(addresses))
                        .map(address -> HostNames.encode(address) + HostNames.encodeMapped(address))
                        .collect(Collectors.joining());
        int bytes = names.length() / 2;
        String length = bytes < 0x80 ? "%02x" : bytes < 0x100 ? "81%02x" : "82%04x";
        return HostNames.ALTERNATIVE_NAMES + "=30" + length.formatted(bytes) + names;
    }

    private static void generate(Path store, String options) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", store.toString()));
        command.addAll(List.of(("-genkeypair -keyalg EC -groupname secp256r1 -startdate -1d -validity 825 -storepass "
                        + STORE_PASSWORD + " " + options)
                .split(" ")));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        if (keytool.onExit().join().exitValue() != 0) {
            throw new IOException("keytool failed: " + output.strip());
        }
    }
}
