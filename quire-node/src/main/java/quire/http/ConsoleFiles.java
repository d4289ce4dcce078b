package quire.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console: a page, its style and its scripts, served from the jar as they were written. */
final class ConsoleFiles {
    private static final Pattern FILE = Pattern.compile("/([a-z]+\\.(html|css|js))");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    private ConsoleFiles() {}

    static Response serve(Request request) {
        Matcher file = FILE.matcher(request.path().equals("/") ? "/index.html" : request.path());
        boolean wellFormed = request.method().equals("GET") && file.matches();
        try (InputStream in = wellFormed ? ConsoleFiles.class.getResourceAsStream("console/" + file.group(1)) : null) {
            if (in == null) {
                throw new ApiException(
                        ApiException.NOT_FOUND, "nothing answers " + request.method() + " " + request.path());
            }
            return new Response(Response.OK, TYPES.get(file.group(2)) + "; charset=utf-8", in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
