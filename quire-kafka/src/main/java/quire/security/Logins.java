package quire.security;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;

/** Checks who is calling. A login that doesn't exist takes the same steps, and as long, as a wrong password. */
public final class Logins {
    public enum Verdict {
        ACCEPTED,
        WRONG,
        /** The password was right. */
        SUSPENDED,
        /** The password wasn't looked at. */
        TOO_MANY_FAILURES,
        /** Nor was it here: the operators' file hasn't been read lately. */
        UNSURE
    }

    /** @param login null if there is none of that name, and then the verifier is a decoy */
    public record Claim(String name, @Nullable Login login, Verifier verifier, Verifier padded) {
        /** A decoy, if the login lacks this mechanism. */
        public Credential credential(Scram scram) {
            return padded.find(scram).orElseThrow();
        }
    }

    private final Tls tls;
    private final Tenants tenants;
    private final FailedLogins failures = new FailedLogins();
    private final RecentLogins recent = new RecentLogins();

    public Logins(Tls tls, Tenants tenants) {
        this.tls = tls;
        this.tenants = tenants;
    }

    /** What limits per address apply to. Whoever has one IPv6 address has all of its network's. */
    public static long networkOf(InetAddress address) {
        ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
        return bytes.remaining() < Long.BYTES ? Integer.toUnsignedLong(bytes.getInt()) : bytes.getLong();
    }

    public Claim claim(String givenName) {
        String name = Login.isLegalName(givenName) ? givenName : "";
        Login login = find(name);
        byte[] secret = tls.folder().operators().decoySecret();
        Verifier decoy = Verifier.decoy(secret, name);
        Verifier verifier = login == null ? decoy : Verifier.decode(login.verifier());
        return new Claim(name, login, verifier, verifier.paddedWithDecoys(secret, name));
    }

    /** @param evidence may be slow, so this is not for an event loop */
    public Verdict judge(Claim claim, InetAddress from, Predicate<Verifier> evidence) {
        if (!failures.allows(from, claim.name(), System.nanoTime())) {
            return Verdict.TOO_MANY_FAILURES;
        }
        if (!knowsOf(claim.name())) {
            return Verdict.UNSURE;
        }
        if (evidence.test(claim.verifier())
                && claim.login() != null
                && claim.login().equals(find(claim.name()))) {
            if (tenants.isSuspended(claim.login().tenant())) {
                Audit.refusal(claim.name(), from.getHostAddress(), "log in", "the tenant is suspended");
                return Verdict.SUSPENDED;
            }
            recent.record(claim.name(), from, "log in");
            return Verdict.ACCEPTED;
        }
        failures.record(from, claim.name(), System.nanoTime());
        // What isn't a login's name may be a password in the wrong box.
        Audit.refusal(
                claim.login() == null ? "an unknown login" : claim.name(),
                from.getHostAddress(),
                "log in",
                "wrong password");
        return Verdict.WRONG;
    }

    /** Null if the login has gone since its password was checked. */
    public @Nullable Caller callerFor(Login login, InetAddress from) {
        if (login.tenant().equals(Tenant.OPERATOR)) {
            return Caller.operator(login, () -> isCurrent(login));
        }
        Tenant tenant = tenants.named(login.tenant());
        return tenant != null && tenant.logins().contains(login) ? Caller.tenant(login, from, tenant, tenants) : null;
    }

    /** False once it has been revoked or given a new password, while its tenant is suspended, and while we can't tell. */
    public boolean isCurrent(Login login) {
        return knowsOf(login.name()) && login.equals(find(login.name())) && !tenants.isSuspended(login.tenant());
    }

    /** Whether a refusal would be the same now. Other tenants' changes, which they can make at will, have no part in it. */
    public boolean stillHolds(Verdict refusal, Claim claim) {
        return Objects.equals(claim.login(), find(claim.name()))
                && (refusal != Verdict.SUSPENDED || tenants.isSuspended(Login.tenantOf(claim.name())));
    }

    private boolean knowsOf(String name) {
        return !isOperator(name) || tls.folder().knowsOperators();
    }

    public static boolean isOperator(String name) {
        return Login.tenantOf(name).equals(Tenant.OPERATOR);
    }

    private @Nullable Login find(String name) {
        return isOperator(name) ? tls.folder().operators().logins().get(name) : tenants.login(name);
    }
}
