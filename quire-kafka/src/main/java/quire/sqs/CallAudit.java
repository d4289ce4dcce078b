package quire.sqs;

import java.net.InetAddress;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.kafka.quota.RecentRefusals;
import quire.model.metadata.Login;
import quire.security.Audit;
import quire.security.AuditShare;
import quire.security.RecentLogins;

/** Tells the audit log of logins, of changes to queues and of refused keys and rights, and tells tenants why they were refused. Any thread may call it. */
final class CallAudit {
    private static final String LOG_IN = "log in with an access key";
    private static final Set<SqsError> ABOUT_ACCESS =
            EnumSet.of(SqsError.ACCESS_DENIED, SqsError.INVALID_CLIENT_TOKEN_ID, SqsError.SIGNATURE_DOES_NOT_MATCH);

    private final RecentRefusals refusals;
    private final RecentLogins logins = new RecentLogins();

    CallAudit(RecentRefusals refusals) {
        this.refusals = refusals;
    }

    /** At a connection's first right signature by that login. */
    void loggedIn(Login login, InetAddress from) {
        logins.record(login.name(), from, LOG_IN);
    }

    /**
     * For an administrative action that has begun. It is never left out, since one that timed out may still take effect.
     *
     * @param refusal null if it is done
     */
    void served(SqsCall call, String action, @Nullable SqsException refusal) {
        if (call.caller.login() instanceof Login login
                && call.tenancy.allowance().auditShare() instanceof AuditShare share) {
            share.record(
                    login.name(),
                    call.socket.client().getHostAddress(),
                    action + " " + call.subject() + call.changes(),
                    refusal == null ? "done" : outcomeOf(refusal));
        }
        if (refusal != null) {
            tellTenant(call, action, refusal);
        }
    }

    private static String outcomeOf(SqsException refusal) {
        boolean isInDoubt = refusal.error == SqsError.SERVICE_UNAVAILABLE || refusal.error == SqsError.INTERNAL_FAILURE;
        return (isInDoubt ? "unconfirmed: " : "refused: ") + refusal.reason;
    }

    /** For a request that has changed nothing that the log would tell of. */
    void refused(SqsCall call, String action, boolean administers, SqsException refusal) {
        String request = action.isEmpty() ? "SQS" : action;
        tellTenant(call, request, refusal);
        if ((administers || ABOUT_ACCESS.contains(refusal.error))
                && call.caller.login() instanceof Login login
                && call.tenancy.allowance().auditShare() instanceof AuditShare share) {
            share.refusal(
                    login.name(),
                    call.socket.client().getHostAddress(),
                    request + " " + call.subject(),
                    refusal.reason);
        }
    }

    /**
     * For a connection that isn't a tenant's. It takes nothing of that tenant's share of the log.
     *
     * @param claimed null if the request's key is unknown
     */
    void refusedStranger(Authenticator.@Nullable Identity claimed, InetAddress from, SqsException refusal) {
        Login login = claimed == null ? null : claimed.caller().login();
        if (ABOUT_ACCESS.contains(refusal.error)) {
            Audit.refusal(
                    login == null ? "an unknown login" : login.name(), from.getHostAddress(), LOG_IN, refusal.reason);
        }
        if (claimed != null && login != null) {
            refusals.add(claimed.tenant(), claimed.caller().tenantId(), causeOf(login, "SQS", "", refusal));
        }
    }

    private void tellTenant(SqsCall call, String request, SqsException refusal) {
        if (call.caller.login() instanceof Login login) {
            refusals.add(call.tenant, call.caller.tenantId(), causeOf(login, request, call.subject(), refusal));
        }
    }

    private static RecentRefusals.Cause causeOf(Login login, String request, String subject, SqsException refusal) {
        return new RecentRefusals.Cause(login.name(), request, subject, refusal.error.jsonName, refusal.reason);
    }
}
