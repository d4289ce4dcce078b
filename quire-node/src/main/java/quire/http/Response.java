package quire.http;

import java.nio.charset.StandardCharsets;

record Response(int status, String type, byte[] body) {
    static final int OK = 200;

    static Response text(int status, String lines) {
        return new Response(status, "text/plain; charset=utf-8", (lines + "\n").getBytes(StandardCharsets.UTF_8));
    }

    static Response json(Object value) {
        return new Response(OK, Json.TYPE, Json.write(value));
    }
}
