package quire.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import quire.model.Address;

/** One node's HTTP port. It uses the JDK's older client, which starts several times sooner than the newer. */
final class NodeApi {
    private static final int TIMEOUT_MILLIS = 3_000;

    private final Address address;

    NodeApi(Address address) {
        this.address = address;
    }

    /** Empty if the node is ready. */
    Optional<String> whyNotReady() {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + address.host() + ":" + address.httpPort() + "/health/ready")
                            .toURL()
                            .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            boolean ready = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? connection.getInputStream() : connection.getErrorStream()) {
                String text = body == null ? "" : new String(body.readAllBytes(), StandardCharsets.UTF_8);
                return ready ? Optional.empty() : Optional.of(text.strip());
            }
        } catch (IOException e) {
            return Optional.of("it doesn't answer on port " + address.httpPort());
        }
    }
}
