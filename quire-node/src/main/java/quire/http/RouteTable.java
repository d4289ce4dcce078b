package quire.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds a request's handler, and refuses a request that holds anything which the handler wouldn't look at. A misspelt
 * {@code dry-run} must not be taken for an order to go ahead.
 *
 * <p>A route's signature is its method, its path and the names of its parameters, such as {@code POST /api/duty?node&duty}.
 * With {@code ?*}, the handler judges the parameters itself.
 */
final class RouteTable {
    interface Handler extends Function<Request, CompletableFuture<Response>> {}

    private record Route(List<String> parameters, boolean takesBody, Handler handler) {}

    private static final List<String> ANY = List.of("*");

    /** What scripts send because a POST must be of type JSON. */
    private static final List<String> EMPTY_BODIES = List.of("", "{}", "[]", "null");

    private final Map<String, Route> routes = new HashMap<>();
    private final Handler fallback;

    RouteTable(Handler fallback) {
        this.fallback = fallback;
    }

    void add(String signature, Handler handler) {
        add(signature, false, handler);
    }

    void addWithBody(String signature, Handler handler) {
        add(signature, true, handler);
    }

    private void add(String signature, boolean takesBody, Handler handler) {
        List<String> words = List.of(signature.split("[?&]", -1));
        routes.put(words.getFirst(), new Route(words.subList(1, words.size()), takesBody, handler));
    }

    CompletableFuture<Response> answer(Request request) {
        if (!(routes.get(request.method() + " " + request.path()) instanceof Route route)) {
            return fallback.apply(request);
        }
        for (String name : request.parameters().keySet()) {
            if (!route.parameters.contains(name) && !route.parameters.equals(ANY)) {
                throw new ApiException(
                        ApiException.BAD_REQUEST,
                        "%s has no parameter %s; it takes %s"
                                .formatted(
                                        request.path(),
                                        name,
                                        route.parameters.isEmpty() ? "none" : String.join(", ", route.parameters)));
            }
        }
        if (!route.takesBody && !EMPTY_BODIES.contains(new String(request.body(), UTF_8).strip())) {
            throw new ApiException(
                    ApiException.BAD_REQUEST, request.path() + " takes no body; its parameters go in the URL");
        }
        if (request.method().equals("POST")) {
            request.requireCaller();
        }
        return route.handler.apply(request);
    }
}
