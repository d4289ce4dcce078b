package quire.system.recorder;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import quire.system.Await;
import quire.system.SqsClients;
import quire.system.history.Event;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageNotInflightException;
import software.amazon.awssdk.services.sqs.model.SqsException;

/**
 * Amazon's client on a queue and its dead-letter queue, which both keep moving. Each call goes to any node, whatever its state, and is
 * made once. Workers delete, extend, release and abandon messages, and record all that they hear.
 */
final class SqsLoad {
    private static final String TENANT = "sqs";
    private static final int SENDERS = 2;
    private static final int WORKERS = 4;
    private static final Duration SEND_PERIOD = Duration.ofMillis(50);
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(120);

    /** Those of a receipt handle's bytes that say which stored message it is for. */
    private static final int COPY_BYTES = 25;

    private final RecordingSession session;
    private final Operator operator;
    private final List<SqsClient> nodes;
    private final List<String> queues;
    private final AtomicLong numbers = new AtomicLong();

    SqsLoad(RecordingSession session, Operator operator, Collection<Node> nodes, String run) {
        this.session = session;
        this.operator = operator;
        this.nodes = nodes.stream()
                .map(node -> SqsClients.of(node.host() + ":" + node.port(), TENANT, CALL_LIMIT))
                .toList();
        this.queues = List.of("dead-" + run, "jobs-" + run);
    }

    void start(boolean withMoves) {
        String policy = "{\"deadLetterTargetArn\":\"arn:aws:sqs:any:%s:%s\",\"maxReceiveCount\":2}"
                .formatted(TENANT, queues.getFirst());
        for (String queue : queues) {
            anyNode()
                    .createQueue(r -> r.queueName(queue)
                            .attributesWithStrings(
                                    queue.equals(queues.getLast()) ? Map.of("RedrivePolicy", policy) : Map.of()));
            session.history.add(new Event.TopicCreated(
                    session.now(), TENANT + "." + queue, 1, Duration.ofDays(4).toMillis()));
        }
        for (int i = 0; i < SENDERS; i++) {
            session.spawn("sqs-sender-" + i, () -> session.every(SEND_PERIOD, this::send));
        }
        for (int i = 0; i < WORKERS; i++) {
            String queue = queues.get(Math.min(i, 1));
            session.spawn("sqs-worker-" + i, () -> session.every(SEND_PERIOD, () -> work(queue, true)));
        }
        if (withMoves) {
            session.spawn(
                    "sqs-mover",
                    () -> session.every(
                            Duration.ofSeconds(3),
                            () -> operator.moveBlindly(
                                    List.of(new TopicPartition(TENANT + "." + queues.get(dice(2)), 0)))));
        }
    }

    /** Once the senders and the other workers have stopped. */
    void finish() {
        for (String queue : queues.reversed()) {
            Await.until(queue + " is empty", RECOVERY_LIMIT, () -> !work(queue, false) && isEmpty(queue));
        }
    }

    private boolean isEmpty(String queue) {
        return anyNode()
                .getQueueAttributes(r -> r.queueUrl(queue).attributeNamesWithStrings("All"))
                .attributesAsStrings()
                .entrySet()
                .stream()
                .allMatch(each -> !each.getKey().startsWith("ApproximateNumber")
                        || each.getValue().equals("0"));
    }

    private void send() {
        long number = numbers.incrementAndGet();
        int delaySeconds = dice(5) == 0 ? 1 + dice(8) : 0;
        long askedAt = session.now();
        boolean confirmed = call(() -> anyNode()
                        .sendMessage(r -> r.queueUrl(queues.getLast())
                                .messageBody(bodyOf(number))
                                .delaySeconds(delaySeconds)))
                .isPresent();
        session.history.add(new Event.SqsSend(askedAt, session.now(), number, delaySeconds, confirmed));
    }

    /** Some are large enough for the nodes' other lane. */
    private static String bodyOf(long number) {
        return (number + " ").repeat(number % 50 == 0 ? 20_000 : 20);
    }

    /** Returns whether it got any message. */
    private boolean work(String queue, boolean isCareless) {
        int hideSeconds = 2 + dice(15);
        long askedAt = session.now();
        List<Message> messages = call(() -> anyNode()
                        .receiveMessage(r -> r.queueUrl(queue)
                                .maxNumberOfMessages(10)
                                .waitTimeSeconds(isCareless ? dice(3) : 0)
                                .visibilityTimeout(hideSeconds)
                                .messageSystemAttributeNamesWithStrings("All"))
                        .messages())
                .orElse(List.of());
        long at = session.now();
        for (Message message : messages) {
            long number =
                    Long.parseLong(message.body().substring(0, message.body().indexOf(' ')));
            if (!message.body().equals(bodyOf(number))) {
                session.history.mishap("SQS's message " + number + " was changed");
            }
            session.history.add(
                    new Event.SqsDelivery(askedAt, at, number, copyOf(message), countOf(message), hideSeconds));
        }
        for (Message message : messages) {
            int verdict = isCareless ? dice(10) : 9;
            if (verdict == 1 || verdict == 2) {
                settle(queue, message, verdict == 1 ? 0 : dice(20));
            } else if (verdict > 2) {
                settle(queue, message, Event.SqsSettlement.DELETE);
            }
        }
        return !messages.isEmpty();
    }

    private void settle(String queue, Message message, int hideSeconds) {
        String handle = message.receiptHandle();
        long askedAt = session.now();
        boolean confirmed = call(() -> hideSeconds == Event.SqsSettlement.DELETE
                        ? anyNode().deleteMessage(r -> r.queueUrl(queue).receiptHandle(handle))
                        : anyNode()
                                .changeMessageVisibility(r ->
                                        r.queueUrl(queue).receiptHandle(handle).visibilityTimeout(hideSeconds)))
                .isPresent();
        session.history.add(new Event.SqsSettlement(
                askedAt, session.now(), copyOf(message), countOf(message), hideSeconds, confirmed));
    }

    /** A failover may store a message twice under one id, so only its handle tells the copies apart. */
    private static String copyOf(Message message) {
        return HexFormat.of().formatHex(Base64.getUrlDecoder().decode(message.receiptHandle()), 0, COPY_BYTES);
    }

    private static int countOf(Message message) {
        return Integer.parseInt(message.attributesAsStrings().get("ApproximateReceiveCount"));
    }

    /** Empty if it wasn't confirmed. No fault may bring a refusal that a client takes as final. */
    private <T> Optional<T> call(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (SdkException e) {
            if (e instanceof SqsException refusal
                    && refusal.statusCode() != 503
                    && !(e instanceof MessageNotInflightException)) {
                session.history.mishap("an SQS client got " + e);
            }
        } catch (UncheckedIOException _) {
            // Its connection has broken in the middle of the reply.
        }
        return Optional.empty();
    }

    private SqsClient anyNode() {
        return nodes.get(dice(nodes.size()));
    }

    private static int dice(int sides) {
        return ThreadLocalRandom.current().nextInt(sides);
    }
}
