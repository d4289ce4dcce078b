package quire.sqs;

import java.net.InetAddress;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.quota.RecentRefusals;
import quire.model.metadata.Login;
import quire.security.Audit;
import quire.security.AuditShare;

/** Tells the audit log of changes to queues and of refused keys and rights, and tells tenants why they were refused. Any thread may call it. */
final class CallAudit {
    private static final Set<SqsError> ABOUT_ACCESS =
            EnumSet.of(SqsError.ACCESS_DENIED, SqsError.INVALID_CLIENT_TOKEN_ID, SqsError.SIGNATURE_DOES_NOT_MATCH);

    private CallAudit() {}

    static void done(SqsCall call, String action) {
        if (call.caller.login() instanceof Login login
                && call.tenancy.allowance().auditShare() instanceof AuditShare share) {
            share.record(login.name(), call.socket.client().getHostAddress(), action + " " + call.subject(), "done");
        }
    }

    /** @param call null if the request's key is unknown */
    static void refused(@Nullable SqsCall call, InetAddress from, String action, SqsException refusal) {
        if (call == null && ABOUT_ACCESS.contains(refusal.error)) {
            Audit.refusal("an unknown login", from.getHostAddress(), "use SQS's API", refusal.reason);
        } else if (call != null && call.caller.login() instanceof Login login) {
            ConnectionAllowance allowance = call.tenancy.allowance();
            String request = action.isEmpty() ? "SQS" : action;
            allowance
                    .refusals()
                    .add(
                            call.tenant,
                            call.caller.tenantId(),
                            new RecentRefusals.Cause(
                                    login.name(), request, call.subject(), refusal.error.jsonName, refusal.reason));
            if (ABOUT_ACCESS.contains(refusal.error) && allowance.auditShare() instanceof AuditShare share) {
                share.refusal(login.name(), from.getHostAddress(), request + " " + call.subject(), refusal.reason);
            }
        }
    }
}
