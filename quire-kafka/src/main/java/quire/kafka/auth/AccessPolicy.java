package quire.kafka.auth;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.quota.RecentRefusals;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.MessageField;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;

/** Stands between one connection and a handler. It checks what a request needs, and tells the audit log. */
public final class AccessPolicy implements ApiSpec.Handler<ApiMessage> {
    private final ApiSpec.ByHandler api;
    private final Audited audited;
    private final PartitionLocator locator;

    /** Completes when the latest request that had to wait has reached the handler. None may overtake it. */
    private volatile CompletableFuture<?> handedOver = WatchedFuture.completedFuture(null);

    public AccessPolicy(ApiSpec.ByHandler api, Audited audited, PartitionLocator locator) {
        this.api = api;
        this.audited = audited;
        this.locator = locator;
    }

    @Override
    public CompletableFuture<? extends ApiMessage> apply(RequestContext context, ApiMessage request) {
        if (context.principal() == KafkaPrincipal.ANONYMOUS) {
            return api.handler().apply(context, request);
        }
        RequiredAccess access = api.access().apply(request);
        Caller caller = context.caller();
        boolean isAllowed =
                caller.rights() == null || access.needs().stream().allMatch(need -> isAllowed(need, caller));
        if (isAllowed && handedOver.isDone()) {
            return serve(access, context, request);
        }
        // Clients take a refusal as final, and this node may not have heard of a grant yet.
        CompletableFuture<?> turn = isAllowed
                ? handedOver
                : WatchedFuture.allOf(handedOver, locator.whenCurrent(() -> true, context.executor()));
        CompletableFuture<CompletableFuture<? extends ApiMessage>> served = turn.thenApplyAsync(
                _ -> {
                    if (caller.isRevoked()) {
                        throw new StaleMetadataException("the login has been revoked");
                    }
                    return serve(access, context, request);
                },
                context.executor());
        handedOver = served.thenRun(() -> {});
        return served.thenCompose(reply -> reply);
    }

    private CompletableFuture<? extends ApiMessage> serve(
            RequiredAccess access, RequestContext context, ApiMessage request) {
        Errors refusal = refusalOf(access, context, false);
        if (refusal != Errors.NONE) {
            RequestAudit.refused(context, refusal);
            return WatchedFuture.failedFuture(refusal.exception());
        }
        CompletableFuture<? extends ApiMessage> reply = api.handler().apply(context, request);
        if (audited != Audited.ALWAYS) {
            Errors ofItems = refusalOf(access, context, true);
            if (ofItems != Errors.NONE) {
                RequestAudit.refused(context, ofItems);
            }
            return reply;
        }
        return reply.whenCompleteAsync(
                (response, failure) -> {
                    RequestAudit.served(context, access, request, response, failure);
                    // Only the reply tells, since a right on the cluster may stand in for an item's own.
                    if (failure == null
                            && MessageField.valuesOf("errorCode", response)
                                    .anyMatch(
                                            code -> Errors.forCode((Short) code).exception()
                                                    instanceof AuthorizationException)) {
                        var _ = refusalOf(access, context, true);
                    }
                },
                context.executor());
    }

    private static Errors refusalOf(RequiredAccess access, RequestContext context, boolean ofItems) {
        for (RequiredAccess.Need need : access.needs()) {
            if ((need.check() == RequiredAccess.Check.EACH_ITEM) == ofItems && !isAllowed(need, context.caller())) {
                tellTenant(need, context);
                return errorFor(need.type());
            }
        }
        return Errors.NONE;
    }

    private static void tellTenant(RequiredAccess.Need need, RequestContext context) {
        Caller caller = context.caller();
        String name = need.names().stream()
                .filter(each -> need.type() != ResourceType.CLUSTER && !caller.may(need.operation(), need.type(), each))
                .findFirst()
                .orElse("");
        String reason = need.check() == RequiredAccess.Check.OPERATORS
                ? "Only an operator may do that."
                : RecentRefusals.whyNotAllowed(caller, need.operation(), need.type(), name);
        context.allowance()
                .refusals()
                .add(
                        caller,
                        context.header().apiKey(),
                        name,
                        errorFor(need.type()).name(),
                        reason);
    }

    private static boolean isAllowed(RequiredAccess.Need need, Caller caller) {
        return (need.check() != RequiredAccess.Check.OPERATORS || caller.isUnrestricted())
                && need.names().stream().allMatch(name -> caller.may(need.operation(), need.type(), name));
    }

    private static Errors errorFor(ResourceType type) {
        return switch (type) {
            case TOPIC -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case GROUP -> Errors.GROUP_AUTHORIZATION_FAILED;
            case TRANSACTIONAL_ID -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            default -> Errors.CLUSTER_AUTHORIZATION_FAILED;
        };
    }
}
