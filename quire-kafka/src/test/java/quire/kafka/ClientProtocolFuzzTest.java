package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.kafka.net.Codec;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/**
 * The target of {@code bin/fuzz client}, and a replay of its seeds and findings. An input is one request without its
 * length. Parsing it must take bounded memory. If it parses, a tenant sends it to a real server, which must answer
 * without an internal error, or hang up.
 */
public class ClientProtocolFuzzTest {
    private static final int REQUESTS_PER_SERVER = 5000;
    private static final long FIXED_BYTES = 32 << 20;
    private static final int BYTES_PER_BYTE = 1000;

    private static @Nullable SecureServer node;
    private static @Nullable RawClient tenant;
    private static int requests;

    @Test
    void seedsAndFindingsDoNoHarm(@TempDir Path corpus) throws IOException {
        fuzzerInitialize(new String[] {corpus.toString()});
        try (Stream<Path> inputs = Stream.concat(Files.list(corpus), Files.list(Path.of("src/test/resources/fuzz")))) {
            for (Path input : inputs.sorted().toList()) {
                fuzzerTestOneInput(Files.readAllBytes(input));
            }
        } finally {
            fuzzerTearDown();
        }
    }

    /** Writes the seeds into the folder that is named. */
    public static void fuzzerInitialize(String[] folder) throws IOException {
        try (var server = new SecureServer();
                RawClient client = server.connect()) {
            var target = Trespasses.Target.of(server.broker.createTopic("acme.orders", 2), "acme.group");
            client.send(new ApiVersionsRequestData(), 3);
            List<byte[]> frames = new ArrayList<>();
            for (var api : client.receive(ApiVersionsResponseData.class).apiKeys()) {
                ApiKeys key = ApiKeys.forId(api.apiKey());
                for (int version = Math.max(api.minVersion(), key.oldestVersion());
                        version <= api.maxVersion();
                        version++) {
                    frames.add(client.frame(Trespasses.request(key, target, version), version));
                }
            }
            for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
                var records = MemoryRecords.withRecords(
                        Compression.of(codec).build(), Requests.records("one", "two".repeat(50)));
                frames.add(client.frame(Requests.produce("acme.orders", 0, records), Requests.PRODUCE_BY_NAME));
            }
            for (String message : List.of("n,,n=acme,r=nonce", "c=biws,r=nonce,p=AAAA")) {
                frames.add(client.frame(new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(UTF_8)), 1));
            }
            for (int i = 0; i < frames.size(); i++) {
                Files.write(
                        Path.of(folder[0], "seed-" + i), Arrays.copyOfRange(frames.get(i), 4, frames.get(i).length));
            }
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        ByteBuffer bytes = ByteBuffer.wrap(input.clone());
        RequestHeader header;
        ApiMessage request;
        try {
            header = RequestHeader.parse(bytes);
            request = Codec.parse(header.apiKey().messageType.newRequest(), bytes, header.apiVersion());
        } catch (RuntimeException _) {
            return; // The connection would be closed.
        } finally {
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                    .isLessThan(FIXED_BYTES + (long) BYTES_PER_BYTE * input.length);
        }
        if (request instanceof ProduceRequestData produce) {
            produce.topicData().forEach(topic -> topic.partitionData().forEach(data -> validate(data.records())));
        }
        if (header.apiKey().isVersionSupported(header.apiVersion()) && !isLongWork(request)) {
            serve(request, header.apiVersion());
        }
    }

    public static void fuzzerTearDown() {
        hangUp();
        if (node != null) {
            node.close();
            node = null;
        }
    }

    /** With its checksum put right, so that the fuzzer gets past it and into the decompressors. */
    private static void validate(@Nullable BaseRecords records) {
        if (records instanceof MemoryRecords memory && memory.sizeInBytes() >= BatchBytes.HEADER_BYTES) {
            ByteBuffer batch = memory.buffer().slice();
            CRC32C checksum = new CRC32C();
            checksum.update(batch.slice(21, batch.limit() - 21));
            batch.putInt(17, (int) checksum.getValue());
            try {
                BatchValidator.validate(BatchValidator.take(batch, Lender.NONE), new Inflation(Inflation.MAX_BYTES));
            } catch (org.apache.kafka.common.errors.ApiException _) {
                // Refused, as it should be.
            }
        }
    }

    /** A join waits for other members by design, and the in-memory broker has no quota on partitions. */
    private static boolean isLongWork(ApiMessage request) {
        return switch (request) {
            case JoinGroupRequestData _, SyncGroupRequestData _ -> true;
            case CreateTopicsRequestData create ->
                create.topics().stream().anyMatch(topic -> topic.numPartitions() > 50);
            case CreatePartitionsRequestData grow -> grow.topics().stream().anyMatch(topic -> topic.count() > 50);
            default -> false;
        };
    }

    private static void serve(ApiMessage request, short version) throws IOException {
        if (node == null || ++requests % REQUESTS_PER_SERVER == 0) {
            fuzzerTearDown();
            node = new SecureServer();
            node.setQuotas("acme", Map.of(Quota.REQUESTS, Quota.UNLIMITED));
            Topic orders = node.broker.createTopic("acme.orders", 2);
            tenant = node.connectAs("acme");
            SecureServer.commit(tenant, "acme.group", orders);
        }
        if (request instanceof SaslAuthenticateRequestData) {
            hangUp();
            tenant = node.connect();
            SecureServer.choose(tenant, "SCRAM-SHA-256");
        } else if (tenant == null) {
            tenant = node.connectAs("acme");
        }
        if (request instanceof ProduceRequestData produce && produce.acks() == 0) {
            produce.setAcks((short) 1);
        } else if (request instanceof FetchRequestData fetch) {
            fetch.setMaxWaitMs(Math.min(fetch.maxWaitMs(), 1));
        }
        exchange(tenant, request, version);
        if (request instanceof SaslAuthenticateRequestData || request instanceof SaslHandshakeRequestData) {
            hangUp();
        }
    }

    private static void exchange(RawClient client, ApiMessage request, short version) {
        byte[] frame;
        try {
            frame = client.frame(request, version);
        } catch (RuntimeException _) {
            hangUp(); // The codec reads a little that it won't write.
            return;
        }
        try {
            client.write(frame);
            if (request instanceof ApiVersionsRequestData) {
                client.receiveFrame();
                hangUp();
            } else {
                assertThat(SecureServer.errorsIn(client.receive(ApiMessage.class)))
                        .as("%s", request)
                        .doesNotContain(Errors.UNKNOWN_SERVER_ERROR);
            }
        } catch (UncheckedIOException e) {
            assertThat(e.getCause()).as("%s", request).isNotInstanceOf(SocketTimeoutException.class);
            hangUp();
        }
    }

    private static void hangUp() {
        if (tenant != null) {
            tenant.close();
            tenant = null;
        }
    }
}
