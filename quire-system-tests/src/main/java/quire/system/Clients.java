package quire.system;

import java.util.HashMap;
import java.util.Map;

/** Settings for stock Java clients. */
public final class Clients {
    private Clients() {}

    /** The settings that we publish to bound a client's wait on a silent node, in a map to add to. */
    public static Map<String, Object> settings(String bootstrap) {
        return new HashMap<>(Map.of(
                "bootstrap.servers",
                bootstrap,
                "request.timeout.ms",
                3000,
                "socket.connection.setup.timeout.ms",
                2000L,
                "socket.connection.setup.timeout.max.ms",
                3000L));
    }
}
