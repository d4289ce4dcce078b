package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.FrontEndClock;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.security.AccessKey;
import quire.security.AccessKeys;
import quire.security.Tls;

/** Says whose one connection's requests claim to be, and checks that. Each has its own key. For the connection's loop. */
final class Authenticator {
    private static final String DEFAULT_REGION = "us-east-1";

    /** @param check is given the body's hash on any thread, and throws if the signature is wrong */
    record Identity(Caller caller, String tenant, String region, Consumer<Supplier<String>> check) {}

    /** What takes eight HMACs to work out. */
    @SuppressWarnings("ArrayRecordComponent")
    private record KnownKey(
            AccessKeys keys, String id, String scope, byte[] signingKey, Caller caller, String tenant) {}

    private final @Nullable Tls tls;
    private final Tenants tenants;
    private final FrontEndClock clock;
    private final InetAddress from;
    private @Nullable KnownKey latest;

    /** @param tls null while authentication is off */
    Authenticator(@Nullable Tls tls, Tenants tenants, FrontEndClock clock, InetAddress from) {
        this.tls = tls;
        this.tenants = tenants;
        this.clock = clock;
        this.from = from;
    }

    /**
     * @return null if this node's metadata has no such key, or its tenant is suspended
     * @throws SqsException for a refusal that doesn't rest on metadata
     */
    @Nullable
    Identity identify(RequestHead head) {
        String authorization = head.header("authorization");
        if (tls == null) {
            return trust(head, authorization.isEmpty() ? null : Signature.parse(authorization));
        }
        AccessKeys keys = tls.folder().accessKeys();
        if (!keys.areOn()) {
            throw SqsError.SERVICE_UNAVAILABLE.because(keys.whyOff() + ".");
        }
        if (authorization.isEmpty()) {
            throw SqsError.MISSING_AUTHENTICATION_TOKEN.because(
                    "The request must be signed, in its Authorization header.");
        }
        Signature signature = Signature.parse(authorization);
        signature.requireFitFor(head, clock.wallMillis());
        if (!(latest instanceof KnownKey known && isStillGood(known, keys, signature))) {
            latest = find(keys, signature);
        }
        if (!(latest instanceof KnownKey key) || key.caller.isRevoked()) {
            return null;
        }
        return new Identity(key.caller, key.tenant, signature.region(), bodyHash -> {
            if (!signature.matches(head, bodyHash.get(), key.signingKey)) {
                throw SqsError.SIGNATURE_DOES_NOT_MATCH.because(
                        "The signature isn't the one that this key's secret gives.");
            }
        });
    }

    /** For a request that {@link #identify} has just found no key for, once a controller has confirmed the metadata. */
    SqsException refusal() {
        return latest == null
                ? SqsError.INVALID_CLIENT_TOKEN_ID.because(
                        "No login has that access key. A new password changes a login's key.")
                : SqsError.ACCESS_DENIED.because("An operator has suspended this tenant.");
    }

    /** Whether the key of the latest request has been revoked since. Its connection must not go on counting as the tenant's. */
    boolean hasLostKey() {
        return latest instanceof KnownKey key && (!key.caller.isCurrent() || key.caller.isRevoked());
    }

    private static boolean isStillGood(KnownKey known, AccessKeys keys, Signature signature) {
        return known.keys.equals(keys)
                && known.id.equals(signature.keyId())
                && known.scope.equals(signature.scope())
                && known.caller.isCurrent()
                && !known.caller.isRevoked();
    }

    /** A login that doesn't exist takes the same steps as a wrong id. */
    private @Nullable KnownKey find(AccessKeys keys, Signature signature) {
        String name = AccessKeys.loginNameIn(signature.keyId());
        Tenant tenant = tenants.named(Login.tenantOf(name));
        Login login = tenant == null ? null : tenant.login(name);
        AccessKey key = keys.of(login == null ? new Login(name, "") : login);
        if (!MessageDigest.isEqual(
                        key.accessKeyId().getBytes(UTF_8), signature.keyId().getBytes(UTF_8))
                || tenant == null
                || login == null) {
            return null;
        }
        return new KnownKey(
                keys,
                key.accessKeyId(),
                signature.scope(),
                signature.signingKey(key.secretAccessKey()),
                Caller.tenant(login, from, tenant, tenants),
                tenant.name());
    }

    /** Any web page can have a browser send a form to this machine. */
    private static Identity trust(RequestHead head, @Nullable Signature signature) {
        if (!head.header("origin").isEmpty()
                || (head.method().equals("GET") && head.header("user-agent").startsWith("Mozilla/"))) {
            throw SqsError.ACCESS_DENIED.because("While authentication is off, a browser may not use this API.");
        }
        String tenant = signature == null ? Topic.DEFAULT_TENANT : signature.keyId();
        if (!Tenant.isLegalName(tenant)) {
            throw SqsError.INVALID_CLIENT_TOKEN_ID.because(
                    "While authentication is off, the access key's id must be a tenant's name.");
        }
        return new Identity(Caller.ANYONE, tenant, signature == null ? DEFAULT_REGION : signature.region(), _ -> {});
    }
}
