package quire.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The console: a page, its style and its scripts, served from the jar as they were written. Anybody may load them, so they are kept in memory. */
final class ConsoleFiles {
    private static final Pattern FILE = Pattern.compile("/|/[a-z]+\\.(html|css|js)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");
    private static final Map<String, Response> LOADED = new ConcurrentHashMap<>();

    private ConsoleFiles() {}

    static boolean isFile(String path) {
        return FILE.matcher(path).matches();
    }

    static Response serve(Request request) {
        String path = request.path().equals("/") ? "/index.html" : request.path();
        if (request.method().equals("GET")
                && isFile(path)
                && LOADED.computeIfAbsent(path, ConsoleFiles::load) instanceof Response file) {
            return file;
        }
        throw new ApiException(ApiException.NOT_FOUND, "nothing answers " + request.method() + " " + request.path());
    }

    private static @Nullable Response load(String path) {
        try (InputStream in = ConsoleFiles.class.getResourceAsStream("console" + path)) {
            String type = TYPES.get(path.substring(path.indexOf('.') + 1));
            return in == null ? null : new Response(Response.OK, type + "; charset=utf-8", in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
