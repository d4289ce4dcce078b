package quire.kafka;

import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;
import quire.model.Login;
import quire.model.Tenant;
import quire.model.Topic;

/**
 * Whose connection it is, and so which topics and groups exist for it.
 *
 * @param tenant null for an operator, and for everybody while authentication is off
 */
public record Caller(KafkaPrincipal principal, @Nullable String tenant) {
    public static final Caller ANYONE = new Caller(KafkaPrincipal.ANONYMOUS, null);

    /** Before a login. No name belongs to its tenant, since a tenant's name ends at the first dot. */
    public static final Caller NOBODY = new Caller(new KafkaPrincipal("Stranger", "nobody"), ".");

    private static final String LOGIN = "Login";

    public static Caller loggedInAs(String login) {
        String tenant = Login.tenantOf(login);
        return new Caller(new KafkaPrincipal(LOGIN, login), tenant.equals(Tenant.OPERATOR) ? null : tenant);
    }

    public static Caller of(KafkaPrincipal principal) {
        if (principal.getPrincipalType().equals(LOGIN)) {
            return loggedInAs(principal.getName());
        }
        return principal.equals(KafkaPrincipal.ANONYMOUS) ? ANYONE : NOBODY;
    }

    public boolean isUnrestricted() {
        return tenant == null;
    }

    /** Goes by the name alone, so that a refusal says nothing of whether the topic or group exists. */
    public boolean mayName(String name) {
        return tenant == null || (tenant.equals(Topic.tenantOf(name)) && !InternalTopics.contains(name));
    }

    /** Another tenant's topic is as good as missing. */
    public @Nullable Topic see(@Nullable Topic topic) {
        return tenant == null || topic == null || tenant.equals(topic.tenant()) ? topic : null;
    }
}
