package quire.http.console;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import quire.admin.ClientFactory;
import quire.http.ApiException;
import quire.http.HttpAuthenticator;
import quire.http.NodeView;
import quire.model.metadata.NodeInfo;
import quire.security.Tls;

/** Kafka clients that log in as whoever has made an HTTP request, and last for that request. */
final class LoginClients extends ClientFactory {
    private static final int TIMEOUT_MILLIS = 10_000;

    private final Map<String, Object> own = new HashMap<>();

    /** @param publicCertificates of the nodes, whose authority may be in no node's folder */
    LoginClients(NodeView node, HttpAuthenticator.Pass pass, Supplier<String> publicCertificates) {
        List<String> nodes = node.broker().cluster().topology().nodes().values().stream()
                .filter(NodeInfo::isRunning)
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
            own.put("ssl.truststore.type", "PEM");
            own.put("ssl.truststore.certificates", tls.folder().trustedByClients() + "\n" + publicCertificates.get());
        }
    }

    @Override
    protected Map<String, Object> settings(Map<String, Object> defaults) {
        var settings = new HashMap<>(defaults);
        settings.putAll(own);
        return settings;
    }
}
