package quire.http.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;

/** Passes an operator's orders to the controller, and records who gave each and what came of it. */
public record OperatorCommands(NodeView node) {
    private static final long CONTROLLER_TIMEOUT_MILLIS = 10_000;

    public CompletableFuture<Response> give(Request request, AdminCommand command) {
        return giveAll(request, List.of(command)).thenApply(results -> answer(results.getFirst()));
    }

    /**
     * Blocks. A revocation that finds nothing to take may be the repeat of one that timed out, so it says so only once the leaders know.
     *
     * @param revocation gives the command, or throws the refusal
     */
    public Response revoke(Request request, String tenant, Supplier<AdminCommand> revocation) {
        try {
            return give(request, revocation.get()).join();
        } catch (ApiException e) {
            if (e.status() != ApiException.NOT_FOUND) {
                throw e;
            }
            AdminResult heard = node.broker()
                    .confirmRevocations(tenant, CONTROLLER_TIMEOUT_MILLIS)
                    .join();
            throw heard.isOk()
                    ? e
                    : new ApiException(
                            ApiException.UNAVAILABLE, e.reason() + "; if it was removed, " + heard.message());
        }
    }

    CompletableFuture<List<AdminResult>> giveAll(Request request, List<AdminCommand> commands) {
        return node.broker()
                .administer(commands, CONTROLLER_TIMEOUT_MILLIS, request.cancellation())
                .thenApply(results -> {
                    for (int i = 0; i < commands.size(); i++) {
                        AdminResult result = results.get(i);
                        request.pass().audit(commands.get(i).toString(), result.isOk() ? "done" : result.message());
                    }
                    return results;
                });
    }

    private static Response answer(AdminResult result) {
        if (result.isOk()) {
            return Response.text(Response.OK, "done");
        }
        ApiException refusal = refusal(result);
        return Response.text(refusal.status(), refusal.reason());
    }

    static ApiException refusal(AdminResult result) {
        return switch (result.code()) {
            case OK -> throw new IllegalArgumentException("not a refusal");
            case NOT_FOUND -> new ApiException(ApiException.NOT_FOUND, result.message());
            case TIMED_OUT ->
                new ApiException(
                        ApiException.UNAVAILABLE,
                        result.isUnheard()
                                ? result.message() + "; see `quire status`"
                                : "no controller answered, though it may yet take effect; see `quire status`");
            case THROTTLED -> new ApiException(ApiException.UNAVAILABLE, result.message());
            case ALREADY_EXISTS, INVALID, TOO_FEW_NODES, OVER_QUOTA ->
                new ApiException(ApiException.CONFLICT, result.message());
        };
    }
}
