package quire.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import quire.security.ClientLogin;
import quire.system.Await;

/** Logs in to a secure node's console, in a browser or as a script would. */
final class ConsoleUser {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private ConsoleUser() {}

    /** The query makes it another page, which is loaded anew. */
    static void logIn(Browser browser, String address, ClientLogin login, String place) {
        browser.evaluate("localStorage.clear(), document.body.replaceChildren()");
        browser.open(address + "?" + System.nanoTime() + "#/" + place);
        browser.type("#login-name", login.name());
        browser.type("#login-password", login.password());
        browser.press("Enter", "\r");
    }

    static String basic(ClientLogin login) {
        return "Basic " + Base64.getEncoder().encodeToString((login.name() + ":" + login.password()).getBytes(UTF_8));
    }

    /** A tenant may make only so many requests a second. */
    static HttpResponse<String> call(SSLContext trust, String method, String url, String authorization, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .headers("Authorization", authorization, "Content-Type", "application/json")
                .build();
        try (HttpClient http = HttpClient.newBuilder().sslContext(trust).build()) {
            List<HttpResponse<String>> answers = new ArrayList<>();
            Await.until(
                    "the node takes the request",
                    PATIENCE,
                    () -> answers.add(http.send(request, HttpResponse.BodyHandlers.ofString()))
                            && answers.getLast().statusCode() != 429);
            return answers.getLast();
        }
    }
}
