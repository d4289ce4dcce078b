package quire.system.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import quire.security.ClientLogin;

/** The largest inputs, and the requests for the largest answers, of the URLs that a tenant may use. */
public final class HttpRoutes {
    private static final int HTTP_PORT_OFFSET = 3;
    private static final String LONG = "a".repeat(3000);

    private HttpRoutes() {}

    public static List<Route> all() {
        Stream<Route> withoutBodies = Stream.of(
                        "POST /api/session",
                        "POST /api/session/end",
                        "GET /api/session",
                        "GET /api/search?q=q",
                        "GET /api/list/topics?q=q",
                        "GET /api/list/groups?q=" + LONG,
                        "GET /api/list/queues?q=q",
                        "GET /api/topic?name=" + Tenant.QUEUE,
                        "GET /api/topic/messages?from=start&name=" + Tenant.QUEUE,
                        "GET /api/group?name=" + LONG,
                        "POST /api/group/seek?to=end&topic=" + Tenant.TOPIC + "&name=" + "g".repeat(900),
                        "GET /api/queue?name=" + Tenant.QUEUE,
                        "POST /api/queue/redrive?name=" + LONG,
                        "POST /api/topic/create?partitions=1000000&name=wide",
                        "POST /api/queue/create?partitions=1000000&name=wide",
                        "GET /api/connection",
                        "GET /api/account",
                        "GET /api/account/use",
                        "GET /api/account/bills?part=0&from=0&to=9999999999999",
                        "GET /api/account/refusals",
                        "GET /api/metrics",
                        "POST /api/access-key?name=" + LONG)
                .map(request -> route(request, ""));
        String message = "{\"value\":\"" + "x".repeat(65_000) + "\"}";
        return Stream.concat(withoutBodies, Stream.of(route("POST /api/topic/send?name=" + Tenant.TOPIC, message)))
                .toList();
    }

    private static Route route(String request, String body) {
        return new Route(
                request.replaceFirst("\\?.*", ""),
                "its answer unread",
                request.startsWith("GET"),
                false,
                (tenant, socket) -> () -> send(tenant.login, tenant.port, tenant.trust, socket, request, body));
    }

    /** Returns the body of a success. */
    public static String ask(ClientLogin login, int clientPort, SSLContext trust, String request) throws IOException {
        try (var socket = new Socket()) {
            socket.setSoTimeout((int) Tenant.PATIENCE.toMillis());
            String answer = new String(
                    send(login, clientPort, trust, socket, request, "")
                            .getInputStream()
                            .readAllBytes(),
                    UTF_8);
            if (!answer.startsWith("HTTP/1.1 200")) {
                throw new IOException(answer);
            }
            return answer.substring(answer.indexOf("\r\n\r\n")).strip();
        }
    }

    private static Socket send(
            ClientLogin login, int clientPort, SSLContext trust, Socket plain, String request, String body)
            throws IOException {
        int port = clientPort + HTTP_PORT_OFFSET;
        plain.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        Socket secured = trust.getSocketFactory().createSocket(plain, "127.0.0.1", port, false);
        secured.getOutputStream()
                .write(String.join(
                                "\r\n",
                                request + " HTTP/1.1",
                                "Host: 127.0.0.1",
                                "Authorization: " + Tenant.basic(login),
                                "Content-Type: application/json",
                                "Content-Length: " + body.length(),
                                "",
                                body)
                        .getBytes(UTF_8));
        return secured;
    }
}
