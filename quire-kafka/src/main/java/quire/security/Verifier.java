package quire.security;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;

/**
 * Checks a password, or a SCRAM proof of it, and reveals neither. It is kept as Base64 of this, big-endian:
 *
 * <pre>
 * byte size field
 *    0    4 iterations
 *    4   16 salt
 *   20   32 storedKey   for SCRAM-SHA-256, and for PLAIN
 *   52   32 serverKey
 *   84   64 storedKey   for SCRAM-SHA-512
 *  148   64 serverKey
 * </pre>
 */
public final class Verifier {
    /** The least that clients accept. They pay it on every connection, and generated passwords need no more. */
    private static final int ITERATIONS = 4096;

    private static final int MAX_ITERATIONS = 16_384;
    private static final int SALT_BYTES = 16;
    private static final int KEYS_START = 4 + SALT_BYTES;
    private static final int SIZE_BYTES = 212;
    private static final int PASSWORD_BYTES = 18;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] bytes;

    private Verifier(byte[] bytes) {
        this.bytes = bytes;
    }

    /** 144 random bits, in characters that need no quoting anywhere. */
    public static String newPassword() {
        return HexFormat.of().formatHex(random(PASSWORD_BYTES));
    }

    public static Verifier of(String password) {
        byte[] salt = random(SALT_BYTES);
        ByteBuffer out = ByteBuffer.allocate(SIZE_BYTES).putInt(ITERATIONS).put(salt);
        for (Scram scram : Scram.values()) {
            byte[] salted = scram.saltedPassword(password, salt, ITERATIONS);
            out.put(scram.storedKey(salted)).put(scram.serverKey(salted));
        }
        return new Verifier(out.array());
    }

    /** Stands in for a login that doesn't exist. It shows the same salt each time, as a real one would. */
    static Verifier decoy(byte[] secret, String loginName) {
        return new Verifier(ByteBuffer.allocate(SIZE_BYTES)
                .putInt(ITERATIONS)
                .put(Scram.SHA_256.hmac(secret, loginName), 0, SALT_BYTES)
                .array());
    }

    /** @throws IllegalArgumentException if {@link #encode} didn't make the text */
    public static Verifier decode(String text) {
        var verifier = new Verifier(Base64.getDecoder().decode(text));
        if (verifier.bytes.length != SIZE_BYTES
                || verifier.iterations() < ITERATIONS
                || verifier.iterations() > MAX_ITERATIONS) {
            throw new IllegalArgumentException("that is not a verifier");
        }
        return verifier;
    }

    public String encode() {
        return Base64.getEncoder().encodeToString(bytes);
    }

    public int iterations() {
        return ByteBuffer.wrap(bytes).getInt();
    }

    public byte[] salt() {
        return Arrays.copyOfRange(bytes, 4, KEYS_START);
    }

    public boolean acceptsPassword(String password) {
        Scram scram = Scram.SHA_256;
        return MessageDigest.isEqual(
                storedKey(scram), scram.storedKey(scram.saltedPassword(password, salt(), iterations())));
    }

    public boolean acceptsProof(Scram scram, String transcript, byte[] proof) {
        if (proof.length != scram.keyBytes()) {
            return false;
        }
        byte[] clientKey = scram.hmac(storedKey(scram), transcript);
        for (int i = 0; i < clientKey.length; i++) {
            clientKey[i] ^= proof[i];
        }
        return MessageDigest.isEqual(storedKey(scram), scram.hash(clientKey));
    }

    /** Shows the client that we hold its verifier. */
    public byte[] sign(Scram scram, String transcript) {
        return scram.hmac(serverKey(scram), transcript);
    }

    private byte[] storedKey(Scram scram) {
        return key(scram, 0);
    }

    private byte[] serverKey(Scram scram) {
        return key(scram, 1);
    }

    private byte[] key(Scram scram, int index) {
        int start = KEYS_START + (scram == Scram.SHA_256 ? 0 : 2 * Scram.SHA_256.keyBytes()) + index * scram.keyBytes();
        return Arrays.copyOfRange(bytes, start, start + scram.keyBytes());
    }

    private static byte[] random(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
