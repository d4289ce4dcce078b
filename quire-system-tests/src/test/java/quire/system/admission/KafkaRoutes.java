package quire.system.admission;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import quire.system.neighbours.wire.Frame;
import quire.system.neighbours.wire.Requests;
import quire.system.neighbours.wire.TenantConnection;

/** The largest inputs of every API that a node lists, and the writes and reads that make most of the least. */
public final class KafkaRoutes {
    private static final List<Integer> FRAME_BYTES = List.of(4 << 20, 2 << 20, 1 << 20, 128 << 10, 64 << 10, 4 << 10);
    private static final List<LargestRequest> SHAPES = List.of(
            new LargestRequest(0, 0, 16_000), new LargestRequest(1, 0, 16_000), new LargestRequest(0, 240, 16_000));
    private static final Set<ApiKeys> OF_LOGINS = Set.of(ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

    /** A frame that is too large has its connection closed well within this. If not, the route is tried with one that is. */
    private static final int REFUSAL_MILLIS = 500;

    private static final int PIPELINED = 64;

    private KafkaRoutes() {}

    public static List<Route> all(Tenant tenant) throws IOException {
        List<Route> routes = Collections.synchronizedList(new ArrayList<>());
        try (TenantConnection connection = tenant.dialler.open(tenant.port)) {
            Crowd.forEach(
                    connection.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class).apiKeys().stream()
                            .filter(api -> !OF_LOGINS.contains(ApiKeys.forId(api.apiKey())))
                            .toList(),
                    api -> routes.addAll(of(ApiKeys.forId(api.apiKey()), api.maxVersion(), tenant)));
        }
        var plain = new SimpleRecord(new byte[1_000_000]);
        Frame compressed = produce(MemoryRecords.withRecords(Compression.gzip().build(), plain));
        Frame uncompressed = produce(MemoryRecords.withRecords(Compression.NONE, plain));
        Frame fetch = Requests.fetch(Tenant.QUEUE, IntStream.of(0), 0, 50 << 20);
        routes.add(
                new Route("Produce", "batches that inflate", false, true, sending(compressed, each -> each.topicPort)));
        routes.add(new Route("Produce", "large batches", false, false, sending(uncompressed, each -> each.topicPort)));
        routes.add(new Route("Fetch", "large batches", true, false, sending(fetch, each -> each.queuePort)));
        return routes;
    }

    private static Frame produce(MemoryRecords batch) {
        return Requests.produce(Tenant.TOPIC, 0, batch);
    }

    private static List<Route> of(ApiKeys key, short version, Tenant tenant) {
        int frameBytes = FRAME_BYTES.stream()
                .filter(bytes -> takes(key, version, bytes, tenant))
                .findFirst()
                .orElse(FRAME_BYTES.getLast());
        return SHAPES.stream()
                .map(shape -> new Route(
                        key.name,
                        shape.toString(),
                        false,
                        false,
                        sending(shape.within(frameBytes, key, version), each -> each.port)))
                .toList();
    }

    private static boolean takes(ApiKeys key, short version, int frameBytes, Tenant tenant) {
        try (var socket = new Socket();
                TenantConnection connection = tenant.dialler.open(tenant.port, socket)) {
            connection.send(ByteBuffer.allocate(16)
                    .putInt(frameBytes)
                    .putShort(key.id)
                    .putShort(version)
                    .array());
            socket.setSoTimeout(REFUSAL_MILLIS);
            connection.receive(produce(MemoryRecords.EMPTY));
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    private static Route.Opener sending(Frame frame, ToIntFunction<Tenant> port) {
        return (tenant, socket) -> {
            TenantConnection connection = tenant.dialler.open(port.applyAsInt(tenant), socket);
            return () -> {
                for (int sent = 0; sent < PIPELINED && (long) sent * frame.bytes().length < 2 << 20; sent++) {
                    connection.send(frame.bytes());
                }
            };
        };
    }
}
