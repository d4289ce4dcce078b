package quire.sqs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.kafka.KafkaConfig;

class LargeReceivesTest extends SqsFrontEndAlone {
    private static final int CLIENTS = 16;
    private static final int BODY_BYTES = 500_000;

    private final byte[] content = contentOfOneMessage(BODY_BYTES);
    private final AtomicInteger deliveries = new AtomicInteger();

    LargeReceivesTest() throws IOException {
        super(new KafkaConfig.Limits(2 << 20, Duration.ofMinutes(10), Duration.ofSeconds(30)));
    }

    @Test
    void promptReadersAreAllServedThoughMoreMessagesComeAtOnceThanThereIsRoomFor() throws Exception {
        var receives = new AtomicInteger();
        var allAreUnderWay = new CompletableFuture<Void>();
        desk.onReceive = (_, client) -> {
            int number = receives.incrementAndGet();
            if (number == CLIENTS) {
                allAreUnderWay.complete(null);
            }
            return number <= CLIENTS ? allAreUnderWay.thenApply(_ -> deliver()) : deliverOnceAdmitted(client);
        };

        Callable<Integer> receive = () -> statusOf("Action=ReceiveMessage");
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(Collections.nCopies(CLIENTS, receive)))
                    .extracting(Future::resultNow)
                    .containsOnly(200);
        }

        assertThat(desk.givenBack).hasSize(deliveries.get() - CLIENTS);
    }

    private CompletableFuture<SqsAnswer> deliverOnceAdmitted(SqsDesk.Client client) {
        return CompletableFuture.supplyAsync(client::admit, CompletableFuture.delayedExecutor(10, MILLISECONDS))
                .thenCompose(admission -> admission == SqsResult.THROTTLED
                        ? deliverOnceAdmitted(client)
                        : CompletableFuture.completedFuture(deliver()));
    }

    private SqsAnswer deliver() {
        var delivery = new SqsAnswer.Delivery(deliveries.getAndIncrement(), 1, 0, content);
        return new SqsAnswer(SqsResult.OK, List.of(delivery), List.of(), new SqsAnswer.Counts(0, 0, 0));
    }
}
