package quire.system.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.Directories;
import quire.system.Processes;

/** One page in headless Chromium, driven over its DevTools protocol. */
final class Browser implements AutoCloseable {
    static final String PROGRAM = "chromium";

    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path profile = Directories.temporary("quire-browser");
    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<Integer, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
    private final List<String> errors = new CopyOnWriteArrayList<>();
    private final Process process;
    private WebSocket socket;
    private int lastCall;

    Browser() throws IOException {
        var command = new ArrayList<>(
                List.of(PROGRAM, "--headless", "--remote-debugging-port=0", "--user-data-dir=" + profile));
        command.addAll(
                List.of("--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync", "--hide-scrollbars"));
        command.addAll(
                List.of("--disable-background-networking", "--disable-component-update", "--window-size=1280,900"));
        command.add("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        command.add("about:blank");
        process = Processes.start(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(profile.resolve("log").toFile()));
        Await.until("Chromium has a page", LIMIT, () -> !pageSocket().isEmpty());
        socket = connect(pageSocket());
        prepareTab();
    }

    private WebSocket connect(String page) {
        return http.newWebSocketBuilder()
                .buildAsync(URI.create(page), new Inbox())
                .join();
    }

    private void prepareTab() {
        call("Runtime.enable", Map.of());
        call("Log.enable", Map.of());
        // A test cluster's authority is its own.
        call("Security.setIgnoreCertificateErrors", Map.of("ignore", true));
    }

    /** Meanwhile the other methods act on a new tab, which is closed afterwards. */
    void inAnotherTab(Runnable steps) {
        WebSocket first = socket;
        String tab = call("Target.createTarget", Map.of("url", "about:blank"))
                .path("targetId")
                .asText();
        try {
            socket = connect("ws://127.0.0.1:" + port() + "/devtools/page/" + tab);
            prepareTab();
            steps.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            socket = first;
            call("Target.closeTarget", Map.of("targetId", tab));
            call("Page.bringToFront", Map.of());
        }
    }

    private String port() throws IOException {
        return Files.readAllLines(profile.resolve("DevToolsActivePort")).getFirst();
    }

    void open(String url) {
        call("Page.navigate", Map.of("url", url));
    }

    /** Replaces what the control has. */
    void type(String selector, String text) {
        act(selector, "focus()");
        act(selector, "select()");
        call("Input.insertText", Map.of("text", text));
    }

    void press(String key, String text) {
        call(
                "Input.dispatchKeyEvent",
                Map.of("type", "keyDown", "key", key, "text", text, "windowsVirtualKeyCode", (int) text.charAt(0)));
        call("Input.dispatchKeyEvent", Map.of("type", "keyUp", "key", key));
    }

    void click(String selector) {
        act(selector, "click()");
    }

    private void act(String selector, String method) {
        Await.until(
                selector + " can be used",
                LIMIT,
                () -> evaluate(
                                "(found => (found?.%s, !!found))(document.querySelector(`%s:not(:disabled, [hidden] *)`))"
                                        .formatted(method, selector))
                        .asBoolean());
    }

    String text(String selector) {
        return evaluate("document.querySelector(`" + selector + "`)?.innerText ?? ''")
                .asText();
    }

    /** Waits until the element shows text in which the pattern is found. */
    void awaitText(String selector, String pattern) {
        Await.until(selector + " shows " + pattern, LIMIT, () -> {
            String text = text(selector);
            if (!text.matches("(?s).*(" + pattern + ").*")) {
                throw new IllegalStateException("it shows: " + text);
            }
            return true;
        });
    }

    JsonNode evaluate(String script) {
        return call("Runtime.evaluate", Map.of("expression", script, "returnByValue", true, "awaitPromise", true))
                .at("/result/value");
    }

    void screenshot(Path file) throws IOException {
        Files.write(
                file,
                Base64.getDecoder()
                        .decode(call("Page.captureScreenshot", Map.of())
                                .get("data")
                                .asText()));
    }

    /** Uncaught exceptions, failed loads and breaches of the page's security policy. */
    List<String> errors() {
        return errors;
    }

    @Override
    public void close() {
        http.shutdownNow();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        Processes.awaitExit(process.destroyForcibly(), LIMIT, PROGRAM);
        Directories.delete(profile);
    }

    private String pageSocket() throws IOException {
        try (var targets =
                URI.create("http://127.0.0.1:" + port() + "/json").toURL().openStream()) {
            return JSON.readTree(targets)
                    .valueStream()
                    .filter(target -> target.get("type").asText().equals("page"))
                    .map(target -> target.get("webSocketDebuggerUrl").asText())
                    .findFirst()
                    .orElse("");
        }
    }

    private JsonNode call(String method, Map<String, Object> parameters) {
        var result = new CompletableFuture<JsonNode>();
        calls.put(++lastCall, result);
        socket.sendText(
                        JSON.valueToTree(Map.of("id", lastCall, "method", method, "params", parameters))
                                .toString(),
                        true)
                .join();
        return result.orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join();
    }

    private final class Inbox implements WebSocket.Listener {
        private final StringBuilder text = new StringBuilder();

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
            text.append(part);
            if (last) {
                receive(text.toString());
                text.setLength(0);
            }
            from.request(1);
            return null;
        }

        private void receive(String json) {
            try {
                JsonNode message = JSON.readTree(json);
                CompletableFuture<JsonNode> call =
                        calls.remove(message.path("id").asInt());
                if (call != null) {
                    call.complete(message.path("result"));
                } else if (message.path("method").asText().equals("Runtime.exceptionThrown")
                        || message.at("/params/entry/level").asText().equals("error")) {
                    errors.add(json);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
