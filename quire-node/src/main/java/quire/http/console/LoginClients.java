package quire.http.console;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AclOperation;
import quire.admin.ClientFactory;
import quire.http.ApiException;
import quire.http.HttpAuthenticator;
import quire.http.NodeView;
import quire.kafka.Caller;
import quire.model.metadata.Catalog;
import quire.model.metadata.Login;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.security.Scram;
import quire.security.Tls;
import quire.security.Verifier;

/** Kafka clients that log in as whoever has made an HTTP request, and last for that request. */
final class LoginClients extends ClientFactory {
    private static final int TIMEOUT_MILLIS = 10_000;

    /** All the requests that a node serves at once can hold a reply of this size. */
    private static final int SMALL_REPLY_BYTES = 128 << 10;

    private final Map<String, Object> own = new HashMap<>();
    private final NodeView node;
    private final Caller caller;
    private final LargeReads.Turn turn;

    /** @param publicCertificates of the nodes, whose authority may be in no node's folder */
    LoginClients(
            NodeView node, HttpAuthenticator.Pass pass, LargeReads.Turn turn, Supplier<String> publicCertificates) {
        this.node = node;
        this.caller = pass.caller();
        this.turn = turn;
        Topology topology = node.broker().cluster().topology();
        List<String> nodes = topology.nodes().values().stream()
                .filter(each -> each.isRunning() && !topology.isWithheld(each.id()))
                .map(each -> each.address().toString())
                .toList();
        if (nodes.isEmpty()) {
            throw new ApiException(ApiException.UNAVAILABLE, "this node hasn't heard from a controller yet");
        }
        own.putAll(Map.of(
                "bootstrap.servers",
                nodes,
                "client.id",
                "quire-console",
                "metric.reporters",
                "",
                "enable.metrics.push",
                false,
                "request.timeout.ms",
                TIMEOUT_MILLIS / 2,
                "default.api.timeout.ms",
                TIMEOUT_MILLIS,
                "delivery.timeout.ms",
                2 * TIMEOUT_MILLIS));
        if (node.tls() instanceof Tls tls) {
            own.putAll(Objects.requireNonNull(pass.login()).forJava());
            own.put("sasl.mechanism", mechanismOf(pass.name(), node));
            own.put("ssl.truststore.type", "PEM");
            own.put("ssl.truststore.certificates", tls.folder().trustedByClients() + "\n" + publicCertificates.get());
        }
    }

    /** A tenant may have set its password for one mechanism only. */
    static String mechanismOf(String login, NodeView node) {
        Scram scram = node.broker().cluster().catalog().tenants().login(login) instanceof Login stored
                ? Verifier.decode(stored.verifier()).credentials().getFirst().scram()
                : Scram.SHA_256;
        return scram.mechanism();
    }

    @Override
    protected void makeRoomFor(int replyBytes) {
        if (replyBytes > SMALL_REPLY_BYTES) {
            turn.take();
        }
    }

    void takeTurn() {
        turn.take();
    }

    /** An operator's client would fetch every partition of the cluster. */
    @Override
    protected Predicate<String> visibleTopics(Admin admin) {
        Catalog catalog = node.syncedCatalog();
        return name -> caller.see(catalog.topic(caller.namespace().toFull(name))) instanceof Topic topic
                && caller.mayOnTopic(AclOperation.DESCRIBE, topic.name());
    }

    @Override
    protected Map<String, Object> settings(Map<String, Object> defaults) {
        var settings = new HashMap<>(defaults);
        settings.putAll(own);
        return settings;
    }
}
