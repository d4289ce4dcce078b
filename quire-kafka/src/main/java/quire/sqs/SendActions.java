package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.SimpleRecord;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.kafka.FrontEndClock;
import quire.model.TimeOfDay;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** SendMessage and its batch, whose messages are stored together or not at all. */
record SendActions(QueueAccess queues, SqsDesk desk) {
    static final String TRACE = "AWSTraceHeader";

    private static final int MAX_TRACE_BYTES = 512;

    /** @param sizeBytes as SQS counts it */
    private record Outgoing(
            MessageLayout.Content content, OptionalInt delaySeconds, int sizeBytes, Map<String, Object> result) {}

    Map<String, Action> byName() {
        return Map.of(
                "SendMessage", new Action(Action.Kind.SENDS, (call, parameters) -> send(call, parameters, false)),
                "SendMessageBatch", new Action(Action.Kind.SENDS, (call, parameters) -> send(call, parameters, true)));
    }

    private Action.Step send(SqsCall call, Parameters parameters, boolean isBatch) {
        String name = QueueNames.topicIn(parameters, call);
        Entries<Outgoing> entries =
                Entries.of(parameters, isBatch, entry -> read(entry, call.loop().clock()));
        int bytes = entries.values().stream().mapToInt(Outgoing::sizeBytes).sum();
        if (isBatch && bytes > QueueAttribute.MAX_MESSAGE_BYTES.most) {
            throw SqsError.BATCH_REQUEST_TOO_LONG.because("A batch's messages may have %d bytes in all, not %d."
                    .formatted(QueueAttribute.MAX_MESSAGE_BYTES.most, bytes));
        }
        return () -> store(call, name, entries);
    }

    private Outgoing read(Parameters entry, FrontEndClock clock) {
        String body = entry.text("MessageBody");
        if (!MessageText.isLegal(body)) {
            throw SqsError.INVALID_MESSAGE_CONTENTS.because("A message's body " + MessageText.RULE);
        }
        List<MessageAttribute> attributes = attributesIn(entry, "MessageAttributes");
        List<MessageAttribute> system = attributesIn(entry, "MessageSystemAttributes");
        if (!system.stream()
                .allMatch(each -> each.name().equals(TRACE)
                        && each.type().equals("String")
                        && each.value().remaining() <= MAX_TRACE_BYTES)) {
            throw SqsError.INVALID_PARAMETER_VALUE.because(
                    "The only system attribute is %s, a String of up to %d bytes.".formatted(TRACE, MAX_TRACE_BYTES));
        }
        var content = new MessageLayout.Content(
                RandomIds.next(clock.random()),
                body,
                ByteBuffer.wrap(body.getBytes(UTF_8)),
                timeOfDay(clock).earliestMillis(),
                system.isEmpty() ? null : system.getFirst().text(),
                attributes);
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("MessageId", content.id());
        result.put("MD5OfMessageBody", Digests.md5(content.bodyBytes()));
        if (!attributes.isEmpty()) {
            result.put("MD5OfMessageAttributes", MessageAttribute.md5Of(attributes));
        }
        if (!system.isEmpty()) {
            result.put("MD5OfMessageSystemAttributes", MessageAttribute.md5Of(system));
        }
        int bytes = content.bodyBytes().remaining()
                + attributes.stream().mapToInt(MessageAttribute::sizeBytes).sum();
        return new Outgoing(content, QueueAttribute.DELAY.in(entry, "DelaySeconds"), bytes, result);
    }

    private TimeOfDay timeOfDay(FrontEndClock clock) {
        return queues.locator().broker().service(QueueDesk.class).timeOfDay(clock.wallMillis());
    }

    private static List<MessageAttribute> attributesIn(Parameters entry, String parameter) {
        Map<String, Parameters> given = entry.partsByName(parameter);
        if (given.size() > MessageAttribute.MOST_PER_MESSAGE) {
            throw SqsError.INVALID_PARAMETER_VALUE.because("A message may have %d attributes, not %d."
                    .formatted(MessageAttribute.MOST_PER_MESSAGE, given.size()));
        }
        List<MessageAttribute> attributes = new ArrayList<>(given.size());
        given.forEach((name, value) -> attributes.add(MessageAttribute.of(name, value)));
        return attributes;
    }

    /** Clients take a refusal as final, and this node may not have heard that the queue takes larger messages. */
    private CompletableFuture<Map<String, Object>> store(SqsCall call, String name, Entries<Outgoing> given) {
        int largest =
                given.values().stream().mapToInt(Outgoing::sizeBytes).max().orElse(0);
        return queues.with(
                call,
                name,
                AclOperation.WRITE,
                topic -> largest <= QueueAttribute.MAX_MESSAGE_BYTES.of(topic)
                        ? store(call, topic, given)
                        : queues.afterSync(
                                call, () -> store(call, queues.require(call, name, AclOperation.WRITE), given)));
    }

    private CompletableFuture<Map<String, Object>> store(SqsCall call, Topic topic, Entries<Outgoing> given) {
        int maxBytes = QueueAttribute.MAX_MESSAGE_BYTES.of(topic);
        Entries<Outgoing> entries = given.map(message -> {
            if (message.sizeBytes > maxBytes) {
                throw SqsError.INVALID_PARAMETER_VALUE.because(
                        "The message has %d bytes with its attributes, and the queue's MaximumMessageSize is %d."
                                .formatted(message.sizeBytes, maxBytes));
            }
            return message;
        });
        TimeOfDay now = timeOfDay(call.loop().clock());
        List<SimpleRecord> records = entries.values().stream()
                .map(message -> MessageLayout.recordOf(
                        message.content, message.delaySeconds.orElse(QueueAttribute.DELAY.of(topic)), now))
                .toList();
        if (records.isEmpty()) {
            return WatchedFuture.completedFuture(entries.toResult(Outgoing::result));
        }
        SqsDesk.Client client = queues.unlessOutdated(
                QueueAccess.clientOf(call, topic, AclOperation.WRITE, false),
                topic,
                List.of(QueueAttribute.DELAY, QueueAttribute.MAX_MESSAGE_BYTES));
        return desk.send(topic, MessageLayout.batchOf(records), client)
                .thenComposeAsync(
                        answer -> {
                            if (answer.result() == SqsResult.OUTDATED) {
                                return store(call, topic.name(), given);
                            }
                            QueueAccess.requireOk(answer);
                            return WatchedFuture.completedFuture(entries.toResult(Outgoing::result));
                        },
                        call.loop());
    }
}
