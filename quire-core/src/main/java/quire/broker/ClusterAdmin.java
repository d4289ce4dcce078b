package quire.broker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.RequestCancellation;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;

/** Has the controller change the metadata. One role of the {@link Broker}. */
public interface ClusterAdmin extends ClusterView {
    /**
     * Gives one result for each command, once {@link #cluster} shows their effect. Never fails. A command that takes
     * access away from a tenant succeeds only once no leader can go by the old rights any more.
     *
     * @param cancellation of the client. A command whose client may have given up doesn't take effect after a later one about
     *     the same subject.
     */
    CompletableFuture<List<AdminResult>> administer(
            List<AdminCommand> commands, long timeoutMillis, RequestCancellation cancellation);

    /** For a caller that waits for the whole time. */
    default CompletableFuture<List<AdminResult>> administer(List<AdminCommand> commands, long timeoutMillis) {
        return administer(commands, timeoutMillis, RequestCancellation.CERTAIN);
    }

    /** As {@link #administer}, but a deletion succeeds only once no leader can serve its topic any more. */
    CompletableFuture<List<AdminResult>> deleteTopics(
            List<AdminCommand.DeleteTopic> commands, long timeoutMillis, RequestCancellation cancellation);

    /**
     * Succeeds once all that {@link #cluster} shows to have been taken from the tenant is in force. A request that finds nothing left
     * to revoke must wait for that, since it may be the repeat of one that timed out. Never fails.
     */
    CompletableFuture<AdminResult> confirmRevocations(String tenant, long timeoutMillis);
}
