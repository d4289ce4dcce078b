package quire.kafka.net;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.spec.Cost;

/** Every API that the server offers. It answers ApiVersions itself, and refuses whatever isn't offered. */
public final class ApiRoutes {
    /** Version 5 asks the broker to check the cluster and node that the client expects. */
    private static final short LATEST_API_VERSIONS = 4;

    private static final short FIRST_VERSION_WITH_SOFTWARE = 3;
    private static final Cost GREETING = Cost.of(64 << 10, Cost.Reply.LIKE_REQUEST);

    private final Map<ApiKeys, ApiRoute> byKey = new EnumMap<>(ApiKeys.class);
    private final List<ApiVersion> advertised = new ArrayList<>();
    private final ApiVersionsResponseData versions;
    private final ApiVersionsResponseData versionsForNewerClient;
    private final boolean restricted;
    private ApiRoute refusal = ApiRoute.forGreeting(ApiKeys.API_VERSIONS, (short) 0, GREETING, this::refuse);

    public ApiRoutes(List<ApiRoute> routes) {
        restricted = false;
        routes.forEach(this::add);
        add(ApiRoute.forGreeting(
                ApiKeys.API_VERSIONS, LATEST_API_VERSIONS, GREETING.pipelined(16), this::listVersions));
        versions = versions(Errors.NONE);
        versionsForNewerClient = versions(Errors.UNSUPPORTED_VERSION);
    }

    private ApiRoutes(ApiRoutes all, Set<ApiKeys> keys, int maxFrameBytes) {
        restricted = true;
        all.byKey.values().stream()
                .filter(route -> keys.contains(route.key()))
                .forEach(route -> byKey.put(route.key(), route.withFramesUpTo(maxFrameBytes)));
        refusal = refusal.withFramesUpTo(maxFrameBytes);
        versions = all.versions;
        versionsForNewerClient = all.versionsForNewerClient;
    }

    /** Advertises the same, but closes the connection, with the request unread, on any API but these. */
    public ApiRoutes only(Set<ApiKeys> keys, int maxFrameBytes) {
        return new ApiRoutes(this, keys, maxFrameBytes);
    }

    private void add(ApiRoute route) {
        if (byKey.put(route.key(), route) != null) {
            throw new IllegalArgumentException(route.key() + " has two handlers");
        }
        // Unless Produce is advertised from version 0, librdkafka silently stops compressing.
        advertised.add(new ApiVersion()
                .setApiKey(route.key().id)
                .setMinVersion(route.key() == ApiKeys.PRODUCE ? 0 : route.key().oldestVersion())
                .setMaxVersion(route.maxVersion()));
    }

    /** @throws IllegalArgumentException if Kafka has no such API */
    ApiRoute find(short key, short version) {
        ApiRoute route = byKey.get(ApiKeys.forId(key));
        if (route == null && restricted) {
            throw new IllegalArgumentException(ApiKeys.forId(key) + " came before a login");
        }
        return route != null && route.serves(version) ? route : refusal;
    }

    private ApiVersionsResponseData versions(Errors error) {
        ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
        advertised.forEach(api -> response.apiKeys().add(api.duplicate()));
        KafkaFeatures.describeIn(response);
        return response;
    }

    private void listVersions(InFlightRequest request, ByteBuffer body) {
        String name = request.version() >= FIRST_VERSION_WITH_SOFTWARE ? shortString(body) : "";
        request.noteGreeting(name, name.isEmpty() ? "" : shortString(body));
        request.reply(versions);
    }

    /** Only one whose length takes one byte, so that nothing of a stranger's is parsed. */
    private static String shortString(ByteBuffer body) {
        int length = body.hasRemaining() ? body.get() - 1 : 0;
        byte[] bytes = new byte[length > 0 && length <= body.remaining() ? length : 0];
        body.get(bytes);
        return new String(bytes, StandardCharsets.US_ASCII);
    }

    private void refuse(InFlightRequest request, ByteBuffer body) {
        ApiKeys key = request.header().apiKey();
        if (key == ApiKeys.API_VERSIONS) {
            // Version 0 is the one that every client can read, and it tells a newer one what to fall back to.
            request.reply(versionsForNewerClient, (short) 0);
            return;
        }
        var reason = new UnsupportedVersionException(
                "Quire does not support version %d of %s".formatted(request.version(), key.name));
        if (!key.isVersionSupported(request.version())) {
            throw reason;
        }
        request.reply(Codec.briefErrorReply(request.header(), body, reason));
    }
}
