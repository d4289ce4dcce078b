package quire.system.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** Signs certificates with any dates, at once. The JDK's keytool takes a second for each, and counts in days. */
final class TestAuthority {
    private static final byte[] ECDSA_WITH_SHA256 = HexFormat.of().parseHex("300a06082a8648ce3d040302");
    private static final byte[] IS_AN_AUTHORITY = HexFormat.of().parseHex("300f0603551d130101ff040530030101ff");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyMMddHHmmss'Z'").withZone(ZoneOffset.UTC);
    private static final int SEQUENCE = 0x30;

    final String pem;
    private final String name;
    private final KeyPair key = newKey();

    TestAuthority(String name) throws GeneralSecurityException {
        this.name = name;
        pem = sign(name, key, Duration.ofDays(365), IS_AN_AUTHORITY);
    }

    /** Writes a node's certificate and key into the folder. */
    void issue(Path folder, String address, Duration validFor) throws GeneralSecurityException, IOException {
        issue(folder, address, validFor, newKey());
    }

    void issue(Path folder, String address, Duration validFor, KeyPair own)
            throws GeneralSecurityException, IOException {
        issueFor(folder, der(SEQUENCE, addressEntry(address)), validFor, own);
    }

    void issueWithName(Path folder, String address, String hostName, Duration validFor)
            throws GeneralSecurityException, IOException {
        issueFor(
                folder,
                der(SEQUENCE, addressEntry(address), der(0x82, hostName.getBytes(US_ASCII))),
                validFor,
                newKey());
    }

    private static byte[] addressEntry(String address) {
        return der(0x87, InetAddress.ofLiteral(address).getAddress());
    }

    private void issueFor(Path folder, byte[] names, Duration validFor, KeyPair own)
            throws GeneralSecurityException, IOException {
        byte[] extension = der(SEQUENCE, HexFormat.of().parseHex("0603551d11"), der(4, names));
        String certificate = sign("node", own, validFor, extension);
        Files.createDirectories(folder);
        Files.writeString(
                folder.resolve("node.key"), pem("PRIVATE KEY", own.getPrivate().getEncoded()));
        Files.writeString(folder.resolve("node.pem"), certificate);
    }

    private String sign(String subject, KeyPair subjectKey, Duration validFor, byte[] extension)
            throws GeneralSecurityException {
        byte[] body = der(
                SEQUENCE,
                HexFormat.of().parseHex("a003020102" + "020101"),
                ECDSA_WITH_SHA256,
                commonName(name),
                der(SEQUENCE, time(Duration.ofDays(-30)), time(validFor)),
                commonName(subject),
                subjectKey.getPublic().getEncoded(),
                der(0xa3, der(SEQUENCE, extension)));
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(key.getPrivate());
        signature.update(body);
        return pem("CERTIFICATE", der(SEQUENCE, body, ECDSA_WITH_SHA256, der(3, new byte[1], signature.sign())));
    }

    private static KeyPair newKey() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static byte[] commonName(String name) {
        return new X500Principal("CN=" + name).getEncoded();
    }

    private static byte[] time(Duration fromNow) {
        return der(0x17, TIME.format(Instant.now().plus(fromNow)).getBytes(US_ASCII));
    }

    private static byte[] der(int tag, byte[]... parts) {
        int length = Stream.of(parts).mapToInt(part -> part.length).sum();
        var out = new ByteArrayOutputStream();
        out.write(tag);
        if (length > 0xff) {
            out.write(0x82);
            out.write(length >> 8);
        } else if (length > 0x7f) {
            out.write(0x81);
        }
        out.write(length);
        Stream.of(parts).forEach(out::writeBytes);
        return out.toByteArray();
    }

    private static String pem(String label, byte[] der) {
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(der), label);
    }
}
