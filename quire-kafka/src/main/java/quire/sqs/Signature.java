package quire.sqs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import quire.security.Scram;

/**
 * What a request's Authorization header claims, in AWS's Signature Version 4.
 *
 * @param scope the day, the region, the service and a constant, between slashes
 */
record Signature(String keyId, String scope, List<String> signedHeaders, String digits) {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final int SCOPE_PARTS = 4;
    private static final int DAY_CHARS = 8;
    private static final int MAX_SCOPE_CHARS = 100;
    private static final int MAX_SIGNED_HEADERS = 64;
    private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(15).toMillis();
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Pattern SPACES = Pattern.compile("[ \t]+");

    /** @throws SqsException if the header is anything else */
    static Signature parse(String authorization) {
        Map<String, String> parts = new HashMap<>();
        if (authorization.startsWith(ALGORITHM + " ")) {
            for (String part : authorization.substring(ALGORITHM.length()).split(",", 3)) {
                String[] pair = part.strip().split("=", 2);
                parts.put(pair[0], pair[pair.length - 1]);
            }
        }
        if (parts.get("Credential") instanceof String credential
                && parts.get("SignedHeaders") instanceof String headers
                && parts.get("Signature") instanceof String digits
                && credential.split("/", 2) instanceof String[] id
                && id.length == 2
                && isScope(id[1])) {
            return new Signature(id[0], id[1], List.of(headers.split(";", MAX_SIGNED_HEADERS)), digits);
        }
        throw SqsError.INCOMPLETE_SIGNATURE.because("The Authorization header must be " + ALGORITHM
                + " Credential=ID/DAY/REGION/sqs/aws4_request, SignedHeaders=..., Signature=...");
    }

    private static boolean isScope(String scope) {
        return scope.length() <= MAX_SCOPE_CHARS
                && scope.indexOf('/') == DAY_CHARS
                && scope.endsWith("/sqs/aws4_request")
                && scope.chars()
                        .allMatch(each -> each > ' ' && each <= '~' && each != ':' && each != '"' && each != '\\')
                && scope.split("/", -1).length == SCOPE_PARTS;
    }

    String region() {
        return scope.substring(DAY_CHARS + 1, scope.indexOf('/', DAY_CHARS + 1));
    }

    /** All that can be checked without the key and the body. */
    void requireFitFor(RequestHead head, long nowMillis) {
        if (!signedHeaders.contains("host")
                || !signedHeaders.contains("x-amz-date")
                || (!head.target().isEmpty() && !signedHeaders.contains("x-amz-target"))
                || new HashSet<>(signedHeaders).size() < signedHeaders.size()) {
            throw SqsError.INCOMPLETE_SIGNATURE.because(
                    "Host, X-Amz-Date and any X-Amz-Target must be signed, and no header twice.");
        }
        String time = head.header("x-amz-date");
        long millis = millisOf(time);
        if (!time.regionMatches(0, scope, 0, DAY_CHARS)) {
            throw SqsError.SIGNATURE_DOES_NOT_MATCH.because("The credential's day isn't that of X-Amz-Date.");
        }
        if (Math.abs(millis - nowMillis) > MAX_SKEW_MILLIS) {
            throw SqsError.REQUEST_EXPIRED.because(
                    "The request was signed at %s, which is over 15 minutes from the node's time, %s."
                            .formatted(time, TIME.format(Instant.ofEpochMilli(nowMillis))));
        }
    }

    private static long millisOf(String time) {
        try {
            return TIME.parse(time, Instant::from).toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            throw SqsError.INCOMPLETE_SIGNATURE.because("X-Amz-Date must be a time such as 20270131T235959Z.");
        }
    }

    /** It is the same for all of a day's requests. */
    byte[] signingKey(String secret) {
        byte[] key = ("AWS4" + secret).getBytes(UTF_8);
        for (String part : scope.split("/", SCOPE_PARTS)) {
            key = Scram.SHA_256.hmac(key, part);
        }
        return key;
    }

    /** The body is always hashed here, whatever a header says of it. Debian 12's curl signs a query as it is, without sorting it. */
    boolean matches(RequestHead head, String bodyHash, byte[] signingKey) {
        String query = canonicalQuery(head.query());
        return matches(head, query, bodyHash, signingKey)
                || (!query.equals(head.query()) && matches(head, head.query(), bodyHash, signingKey));
    }

    private boolean matches(RequestHead head, String query, String bodyHash, byte[] signingKey) {
        var request = new StringBuilder(head.method())
                .append('\n')
                .append(UrlEncoding.encode(head.path()).replace("%2F", "/"))
                .append('\n')
                .append(query)
                .append('\n');
        for (String name : signedHeaders) {
            String values = String.join(",", head.http().headers().getAll(name));
            request.append(name)
                    .append(':')
                    .append(SPACES.matcher(values).replaceAll(" "))
                    .append('\n');
        }
        request.append('\n')
                .append(String.join(";", signedHeaders))
                .append('\n')
                .append(bodyHash);
        String signed = String.join(
                "\n",
                ALGORITHM,
                head.header("x-amz-date"),
                scope,
                Digests.sha256(request.toString().getBytes(ISO_8859_1)));
        String expected = HexFormat.of().formatHex(Scram.SHA_256.hmac(signingKey, signed));
        return MessageDigest.isEqual(expected.getBytes(US_ASCII), digits.getBytes(ISO_8859_1));
    }

    private static String canonicalQuery(String query) {
        return query.isEmpty()
                ? ""
                : UrlEncoding.fieldsOf(query.getBytes(ISO_8859_1)).stream()
                        .map(field ->
                                Map.entry(UrlEncoding.encode(field.getKey()), UrlEncoding.encode(field.getValue())))
                        .sorted(Map.Entry.<String, String>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
                        .map(field -> field.getKey() + "=" + field.getValue())
                        .collect(Collectors.joining("&"));
    }
}
