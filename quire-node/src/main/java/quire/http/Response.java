package quire.http;

import java.nio.charset.StandardCharsets;

public record Response(int status, String type, byte[] body) {
    public static final int OK = 200;

    public static Response text(int status, String lines) {
        return new Response(status, "text/plain; charset=utf-8", (lines + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** For another node. */
    public static Response bytes(byte[] body) {
        return new Response(OK, "application/octet-stream", body);
    }

    public static Response json(Object value) {
        return new Response(OK, Json.TYPE, Json.write(value));
    }
}
