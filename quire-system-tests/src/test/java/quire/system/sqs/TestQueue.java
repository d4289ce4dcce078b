package quire.system.sqs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** One queue, as one client sees it. */
record TestQueue(SqsClient sqs, String url) {

    /** @param attributes names and values in turn */
    static TestQueue create(SqsClient sqs, String name, String... attributes) {
        return new TestQueue(
                sqs,
                sqs.createQueue(r -> r.queueName(name).attributesWithStrings(pairs(attributes)))
                        .queueUrl());
    }

    private static Map<String, String> pairs(String... items) {
        return IntStream.range(0, items.length / 2)
                .boxed()
                .collect(Collectors.toMap(i -> items[2 * i], i -> items[2 * i + 1]));
    }

    static void assertRefused(String code, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        SqsException.class,
                        e -> assertThat(e.awsErrorDetails().errorCode())
                                .as(e.getMessage())
                                .isEqualTo(code));
    }

    TestQueue through(SqsClient other) {
        return new TestQueue(other, url);
    }

    void set(String... attributes) {
        sqs.setQueueAttributes(r -> r.queueUrl(url).attributesWithStrings(pairs(attributes)));
    }

    Map<String, String> attributes() {
        return sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings("All"))
                .attributesAsStrings();
    }

    /** Visible, hidden and delayed. */
    List<Integer> counts() {
        Map<String, String> attributes = attributes();
        return Stream.of("", "NotVisible", "Delayed")
                .map(kind -> Integer.valueOf(attributes.get("ApproximateNumberOfMessages" + kind)))
                .toList();
    }

    String redrivePolicy(int receives) {
        return "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":\"%d\"}"
                .formatted(attributes().get("QueueArn"), receives);
    }

    /** Returns its id. */
    String send(String body) {
        return sqs.sendMessage(r -> r.queueUrl(url).messageBody(body)).messageId();
    }

    void sendTen(int delaySeconds) {
        var entries = IntStream.range(0, 10)
                .mapToObj(i -> SendMessageBatchRequestEntry.builder()
                        .id("e" + i)
                        .messageBody("job")
                        .delaySeconds(delaySeconds)
                        .build())
                .toList();
        assertThat(sqs.sendMessageBatch(r -> r.queueUrl(url).entries(entries)).successful())
                .hasSize(10);
    }

    List<Message> receive(int waitSeconds) {
        return sqs.receiveMessage(r -> r.queueUrl(url)
                        .maxNumberOfMessages(10)
                        .waitTimeSeconds(waitSeconds)
                        .messageAttributeNames("All")
                        .messageSystemAttributeNames(MessageSystemAttributeName.ALL))
                .messages();
    }

    Message receiveOne(int waitSeconds) {
        List<Message> messages = receive(waitSeconds);
        assertThat(messages).hasSize(1);
        return messages.getFirst();
    }

    static int receiveCountOf(Message message) {
        return Integer.parseInt(message.attributesAsStrings().get("ApproximateReceiveCount"));
    }

    void delete(Message message) {
        sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(message.receiptHandle()));
    }

    void hide(Message message, int seconds) {
        sqs.changeMessageVisibility(
                r -> r.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(seconds));
    }
}
