package quire.bench.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class BrokerConnectionTest {
    private static final int THROTTLE_MILLIS = 300;

    @Test
    void itGreetsAsJavasClientAndSendsNothingWhileItIsThrottled() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var network = new ClientNetwork("test", 1);
                var sender = new RequestSender(network.nextLoop(), null, Duration.ofMinutes(1))) {
            var address = new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
            var bothAnswered = CompletableFuture.supplyAsync(
                    () -> sender.call(address, new FetchRequestData(), new FetchResponseData())
                            .flatMap(_ -> sender.call(address, new FetchRequestData(), new FetchResponseData())));
            try (Socket client = listener.accept()) {
                ByteBuffer greeting = receive(client);
                RequestHeader header = RequestHeader.parse(greeting);
                assertThat(header.apiKey()).isEqualTo(ApiKeys.API_VERSIONS);
                assertThat(ApiVersionsRequest.parse(new ByteBufferAccessor(greeting), header.apiVersion())
                                .data()
                                .clientSoftwareName())
                        .isEqualTo("apache-kafka-java");
                answer(client, header, new ApiVersionsResponseData());

                RequestHeader first = RequestHeader.parse(receive(client));
                long throttledAt = System.nanoTime();
                answer(client, first, new FetchResponseData().setThrottleTimeMs(THROTTLE_MILLIS));
                RequestHeader second = RequestHeader.parse(receive(client));

                assertThat(Duration.ofNanos(System.nanoTime() - throttledAt))
                        .isGreaterThanOrEqualTo(Duration.ofMillis(THROTTLE_MILLIS));
                answer(client, second, new FetchResponseData());
                assertThat(bothAnswered.join()).isPresent();
            }
        }
    }

    private static ByteBuffer receive(Socket client) throws IOException {
        var in = new DataInputStream(client.getInputStream());
        return ByteBuffer.wrap(in.readNBytes(in.readInt()));
    }

    private static void answer(Socket client, RequestHeader request, ApiMessage response) throws IOException {
        ResponseHeader header = request.toResponseHeader();
        byte[] bytes = Utils.toArray(
                RequestUtils.serialize(header.data(), header.headerVersion(), response, request.apiVersion()));
        var out = new DataOutputStream(client.getOutputStream());
        out.writeInt(bytes.length);
        out.write(bytes);
    }
}
