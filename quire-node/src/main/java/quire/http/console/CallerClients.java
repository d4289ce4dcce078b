package quire.http.console;

import java.time.Duration;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import quire.admin.Answers;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.health.ClusterSurvey;
import quire.http.inventory.Inventory;
import quire.http.inventory.SharedAnswer;
import quire.http.report.NodeStatusReport;
import quire.kafka.acl.LoginRights;

/** Does a request's work with Kafka clients that have the caller's login, and words their failures. Calls block. */
public final class CallerClients {
    interface Work {
        Object run(Admin admin, LoginClients clients) throws InterruptedException;
    }

    private final NodeView node;
    private final SharedAnswer<Inventory> everything;
    private final SharedAnswer<String> publicCertificates;

    /** Each may hold some tens of megabytes: a batch and its decompressors, or a reply about a group. */
    private final LargeReads largeReads = new LargeReads(3, "reading messages, or a large group,");

    public CallerClients(NodeView node, SharedAnswer<Inventory> everything) {
        this.node = node;
        this.everything = everything;
        this.publicCertificates = new SharedAnswer<>(
                Duration.ofSeconds(5),
                () -> ClusterSurvey.askAll(node, false, false).values().stream()
                        .map(NodeStatusReport::publicCertificate)
                        .filter(Objects::nonNull)
                        .collect(Collectors.joining()));
    }

    /** The Kafka port sees only this node's address, and not the user's. */
    void noteChange(Request request, String action) {
        if (!request.flag("dry-run")) {
            request.pass().audit(action, "done");
            if (request.pass().caller().isUnrestricted()) {
                everything.expire();
            }
        }
    }

    Response reading(Request request, Work work) {
        return asCaller(request, (admin, clients) -> {
            // A small reply may inflate.
            clients.takeTurn();
            return work.run(admin, clients);
        });
    }

    Response asCaller(Request request, Work work) {
        if (request.pass().caller().rights() != null) {
            var _ = node.syncedCatalog();
        }
        if (request.pass().caller().rights() instanceof LoginRights rights && rights.dependOnAddress()) {
            // The Kafka port would judge it by this node's address.
            throw new ApiException(
                    ApiException.FORBIDDEN, "this login has ACLs that name hosts, so the console shows it only lists");
        }
        LargeReads.Turn turn = largeReads.turnFor(request.pass().caller().tenant());
        var clients = new LoginClients(
                node,
                request.pass(),
                turn,
                () -> publicCertificates.get().join().value());
        Admin admin = clients.admin();
        try (turn) {
            return Response.json(work.run(admin, clients));
        } catch (KafkaException e) {
            throw explain(Answers.causeOf(e));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ApiException(ApiException.UNAVAILABLE, "the node is stopping");
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private static ApiException explain(Throwable cause) {
        return switch (cause) {
            case GroupAuthorizationException _ ->
                new ApiException(
                        ApiException.FORBIDDEN,
                        "this login isn't authorized for that: it needs Describe to see a group, Read to move it, and AlterConfigs too to make a queue");
            case TopicAuthorizationException _ ->
                new ApiException(
                        ApiException.FORBIDDEN,
                        "this login isn't authorized for that: it needs Describe to see a topic, Read for its messages and offsets, Write to send or redrive to it, and Create to make it");
            case AuthorizationException _ ->
                new ApiException(ApiException.FORBIDDEN, "this login isn't authorized for that");
            case RetriableException _ ->
                new ApiException(
                        ApiException.UNAVAILABLE,
                        "the cluster didn't answer in time, as when a node has failed or a quota is used up; try again");
            default ->
                new ApiException(
                        ApiException.CONFLICT,
                        Objects.toString(cause.getMessage(), cause.getClass().getSimpleName()));
        };
    }
}
