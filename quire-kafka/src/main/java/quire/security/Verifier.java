package quire.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a login's password, or a SCRAM proof of it, and reveals neither. Kafka's requests set one mechanism at a time, and
 * such a verifier is kept as its {@link Credential}s, joined by commas. One that is made from a password has both mechanisms
 * with one salt, and is kept as Base64 of this, big-endian:
 *
 * <pre>
 * byte size field
 *    0    4 iterations
 *    4   16 salt
 *   20   32 storedKey   for SCRAM-SHA-256
 *   52   32 serverKey
 *   84   64 storedKey   for SCRAM-SHA-512
 *  148   64 serverKey
 * </pre>
 */
public final class Verifier {
    /** Of a login that doesn't exist. As text, it is empty. */
    public static final Verifier NONE = new Verifier(List.of(), false);

    private static final int SALT_BYTES = 16;
    private static final int SIZE_BYTES = 212;
    private static final int PASSWORD_BYTES = 18;

    /** Kafka's Java client makes a salt of so many random bits, written in base 36. */
    private static final int CLIENTS_SALT_BITS = 130;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** In the order of their mechanisms. */
    private final List<Credential> credentials;

    private final boolean isOnePassword;

    private Verifier(List<Credential> credentials, boolean isOnePassword) {
        this.credentials = credentials;
        this.isOnePassword = isOnePassword;
    }

    /** 144 random bits, in characters that need no quoting anywhere. */
    public static String newPassword() {
        return HexFormat.of().formatHex(random(PASSWORD_BYTES));
    }

    /** Why somebody may not choose that password; empty if they may. */
    public static Optional<String> objectionTo(String password) {
        if (password.length() < 12 || password.length() > 256) {
            return Optional.of("a password must have from 12 to 256 characters");
        }
        if (password.chars().anyMatch(Character::isISOControl)) {
            return Optional.of("the password has a line break, a tab or another control character in it");
        }
        return Optional.empty();
    }

    public static Verifier of(String password) {
        byte[] salt = random(SALT_BYTES);
        int iterations = Credential.MIN_ITERATIONS;
        return forBoth(
                scram -> Credential.of(scram, iterations, salt, scram.saltedPassword(password, salt, iterations)));
    }

    /** Stands in for a login that doesn't exist. It shows the same salt each time, as a real one would. */
    static Verifier decoy(byte[] secret, String loginName) {
        byte[] seed = Scram.SHA_256.hmac(secret, loginName);
        // Kafka's client makes salts that look different. Tenants make labelled logins with it, and change some others.
        return seed[SALT_BYTES] % (loginName.contains(".") ? 2 : 8) == 0
                ? NONE.paddedWithDecoys(secret, loginName)
                : forBoth(scram -> Credential.decoy(scram, Arrays.copyOf(seed, SALT_BYTES)));
    }

    /** So that a stranger can't tell which mechanisms a login lacks. For checking only. */
    Verifier paddedWithDecoys(byte[] secret, String loginName) {
        return new Verifier(
                Stream.of(Scram.values())
                        .map(scram -> find(scram)
                                .orElseGet(() ->
                                        Credential.decoy(scram, clientsSalt(scram.hmac(secret, " " + loginName)))))
                        .toList(),
                false);
    }

    private static byte[] clientsSalt(byte[] seed) {
        return new BigInteger(1, seed)
                .shiftRight(seed.length * Byte.SIZE - CLIENTS_SALT_BITS)
                .toString(Character.MAX_RADIX)
                .getBytes(US_ASCII);
    }

    private static Verifier forBoth(Function<Scram, Credential> credential) {
        return new Verifier(Stream.of(Scram.values()).map(credential).toList(), true);
    }

    /** @throws IllegalArgumentException if {@link #encode} didn't make the text, or made it of {@link #NONE} */
    public static Verifier decode(String text) {
        if (text.contains("$")) {
            Verifier verifier = NONE;
            for (String each : text.split(",", -1)) {
                verifier = verifier.with(Credential.decode(each));
            }
            return verifier;
        }
        ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(text));
        if (in.remaining() != SIZE_BYTES) {
            throw new IllegalArgumentException("that is not a verifier");
        }
        int iterations = in.getInt();
        byte[] salt = take(in, SALT_BYTES);
        return forBoth(scram ->
                new Credential(scram, iterations, salt, take(in, scram.keyBytes()), take(in, scram.keyBytes())));
    }

    public String encode() {
        if (!isOnePassword) {
            return credentials.stream().map(Credential::encode).collect(Collectors.joining(","));
        }
        ByteBuffer out = ByteBuffer.allocate(SIZE_BYTES)
                .putInt(credentials.getFirst().iterations())
                .put(credentials.getFirst().salt());
        credentials.forEach(each -> out.put(each.storedKey()).put(each.serverKey()));
        return Base64.getEncoder().encodeToString(out.array());
    }

    public List<Credential> credentials() {
        return credentials;
    }

    public Optional<Credential> find(Scram scram) {
        return credentials.stream().filter(each -> each.scram() == scram).findFirst();
    }

    /**
     * A password that was given for both mechanisms at once is replaced in both. Its owner never chose to have two, and would
     * not expect the old one to go on working.
     */
    public Verifier with(Credential credential) {
        Verifier rest = isOnePassword ? NONE : without(credential.scram());
        return new Verifier(
                Stream.concat(rest.credentials.stream(), Stream.of(credential))
                        .sorted(Comparator.comparing(Credential::scram))
                        .toList(),
                false);
    }

    public Verifier without(Scram scram) {
        return new Verifier(
                credentials.stream().filter(each -> each.scram() != scram).toList(), false);
    }

    /** For PLAIN and HTTP. It goes by SCRAM-SHA-256, if the login has that. */
    public boolean acceptsPassword(String password) {
        return !credentials.isEmpty() && credentials.getFirst().acceptsPassword(password);
    }

    private static byte[] take(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }

    private static byte[] random(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
