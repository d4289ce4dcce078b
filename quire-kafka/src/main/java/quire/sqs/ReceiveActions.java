package quire.sqs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.kafka.net.share.DiskReadMemory;
import quire.kafka.net.share.Share;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** ReceiveMessage, and the actions that take its receipt handles. They all need the right to read. */
record ReceiveActions(QueueAccess queues, SqsDesk desk) {
    private static final int MOST_MESSAGES = 10;
    private static final int MAX_REPLY_BYTES = 1 << 20;

    /** XML may take five bytes for one, and the stored bytes are kept while it is written. */
    private static final int REPLY_BYTES_PER_BYTE = 6;

    /** For a message's id, receipt, checksums and markup. */
    private static final int REPLY_BYTES_PER_MESSAGE = 1 << 10;

    private record Change(ReceiptHandle handle, int hideMillis) {}

    private record Asked(
            int most, OptionalInt hideSeconds, OptionalInt waitSeconds, Selection selection, long sinceNanos) {
        long waitedMillis(SqsCall call) {
            return TimeUnit.NANOSECONDS.toMillis(call.loop().clock().nanos() - sinceNanos);
        }
    }

    /** The names of the attributes that a receive asks for. */
    private record Selection(List<String> system, List<String> own) {
        boolean hasSystem(String name) {
            return system.contains("All") || system.contains(name);
        }

        boolean has(MessageAttribute attribute) {
            return own.stream()
                    .anyMatch(name -> name.equals("All")
                            || name.equals(".*")
                            || name.equals("*")
                            || name.equals(attribute.name())
                            || (name.endsWith(".*") && attribute.name().regionMatches(0, name, 0, name.length() - 2)));
        }
    }

    Map<String, Action> byName() {
        return Map.of(
                "ReceiveMessage", new Action(Action.Kind.OTHER, this::receive),
                "DeleteMessage", settling(false, Action.Kind.DELETES, ReceiveActions::deletion),
                "DeleteMessageBatch", settling(true, Action.Kind.DELETES, ReceiveActions::deletion),
                "ChangeMessageVisibility", settling(false, Action.Kind.HIDES, ReceiveActions::change),
                "ChangeMessageVisibilityBatch", settling(true, Action.Kind.HIDES, ReceiveActions::change));
    }

    private Action.Step receive(SqsCall call, Parameters parameters) {
        String name = QueueNames.topicIn(parameters, call);
        int most = parameters
                .optionalNumber("MaxNumberOfMessages", 1, MOST_MESSAGES)
                .orElse(1);
        OptionalInt hideSeconds = QueueAttribute.VISIBILITY.in(parameters, "VisibilityTimeout");
        OptionalInt waitSeconds = QueueAttribute.WAIT.in(parameters, "WaitTimeSeconds");
        var selection = new Selection(
                Stream.concat(
                                parameters.texts("AttributeNames").stream(),
                                parameters.texts("MessageSystemAttributeNames").stream())
                        .toList(),
                parameters.texts("MessageAttributeNames"));
        // It means nothing to a standard queue.
        parameters.optionalText("ReceiveRequestAttemptId");
        return () -> poll(
                call,
                name,
                new Asked(
                        most,
                        hideSeconds,
                        waitSeconds,
                        selection,
                        call.loop().clock().nanos()));
    }

    /**
     * It begins again, for the rest of its wait, if it has gone by a visibility timeout that the queue no longer has, or if its messages
     * were {@linkplain #isCrowdedOut crowded out}.
     */
    private CompletableFuture<Map<String, Object>> poll(SqsCall call, String name, Asked asked) {
        return queues.with(call, name, AclOperation.READ, topic -> {
            int waitMillis = 1000 * asked.waitSeconds.orElse(QueueAttribute.WAIT.of(topic));
            var wanted = new SqsDesk.Wanted(
                    asked.most,
                    Math.min(MAX_REPLY_BYTES, call.tenancy.share().replies().allowance()),
                    1000 * asked.hideSeconds.orElse(QueueAttribute.VISIBILITY.of(topic)),
                    waitMillis == 0 ? 0 : (int) Math.max(1, waitMillis - asked.waitedMillis(call)));
            List<QueueAttribute> used = asked.hideSeconds.isPresent() ? List.of() : List.of(QueueAttribute.VISIBILITY);
            SqsDesk.Poll poll = desk.receive(topic, wanted, queues.unlessOutdated(readerOf(call, topic), topic, used));
            call.whenHurried(poll::hurry);
            return poll.answer()
                    .thenComposeAsync(
                            answer -> {
                                if (answer.result() == SqsResult.OUTDATED) {
                                    return poll(call, name, asked);
                                }
                                call.tenancy.share().replies().letBuildersGoFirst();
                                if (isCrowdedOut(call, answer)
                                        && asked.waitedMillis(call) < Math.max(waitMillis, SqsCall.PATIENCE_MILLIS)) {
                                    call.tenancy.allowance().oweForRead(topic, answer.sizeBytes());
                                    desk.giveBack(topic, answer.deliveries());
                                    return poll(call, name, asked);
                                }
                                return deliver(call, topic, QueueAccess.requireOk(answer), asked.selection);
                            },
                            call.loop());
        });
    }

    private static SqsDesk.Client readerOf(SqsCall call, Topic topic) {
        SqsDesk.Client client = QueueAccess.clientOf(call, topic, AclOperation.READ, false);
        return () -> {
            SqsResult admission = client.admit();
            boolean mustWait = mustWaitForRoom(call.tenancy.share())
                    || call.tenancy.allowance().readDebtMillis(topic) > 0;
            return admission == SqsResult.OK && mustWait ? SqsResult.THROTTLED : admission;
        };
    }

    /** One that holds nothing may still be given a small reply, whatever others have left unread. */
    private static boolean mustWaitForRoom(Share share) {
        return share.replies().isExhausted() && !share.holdsNothingRead();
    }

    /** Whether receives that were under way beside it have taken even the room to wait in. Its next try is then held until there is some. */
    private static boolean isCrowdedOut(SqsCall call, SqsAnswer answer) {
        Share share = call.tenancy.share();
        return !answer.deliveries().isEmpty()
                && !share.replies().affords(mostReplyBytes(answer))
                && share.diskReads().isExhausted()
                && mustWaitForRoom(share);
    }

    private static int mostReplyBytes(SqsAnswer answer) {
        return REPLY_BYTES_PER_BYTE * answer.sizeBytes()
                + REPLY_BYTES_PER_MESSAGE * answer.deliveries().size();
    }

    /** Messages that can't be sent are made visible again, since some frameworks hide theirs for half an hour. */
    private CompletableFuture<Map<String, Object>> deliver(
            SqsCall call, Topic topic, SqsAnswer answer, Selection selection) {
        if (answer.deliveries().isEmpty()) {
            requireRight(call, topic);
            return WatchedFuture.completedFuture(Map.of());
        }
        int bytes = answer.sizeBytes();
        call.tenancy.allowance().oweForRead(topic, bytes);
        return awaitRoom(call, answer)
                .thenRun(() -> {
                    requireRight(call, topic);
                    if (call.cancellation.isGone()) {
                        throw SqsError.SERVICE_UNAVAILABLE.because("The client has closed its side of the connection.");
                    }
                    call.tenancy.allowance().billRead(topic, bytes);
                    call.ifUnsent(() -> desk.giveBack(topic, answer.deliveries()));
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        desk.giveBack(topic, answer.deliveries());
                    }
                })
                .thenApplyAsync(
                        _ -> Map.of(
                                "Messages",
                                answer.deliveries().stream()
                                        .map(each -> resultOf(each, topic, selection))
                                        .toList()),
                        call.executorFor(bytes));
    }

    private static void requireRight(SqsCall call, Topic topic) {
        if (!call.may(AclOperation.READ, topic.name())) {
            throw QueueAccess.denied(call, topic.name(), AclOperation.READ);
        }
    }

    /** Messages that wait for room for their reply count as read from disk. */
    private static CompletableFuture<Void> awaitRoom(SqsCall call, SqsAnswer answer) {
        int bytes = answer.sizeBytes();
        int mostBytes = mostReplyBytes(answer);
        if (call.tenancy.share().replies().affords(mostBytes)) {
            return call.reserveReply(mostBytes);
        }
        DiskReadMemory waiting = call.tenancy.share().diskReads();
        if (waiting.isExhausted()) {
            return WatchedFuture.failedFuture(SqsError.REQUEST_THROTTLED.because(SqsCall.NO_ROOM_FOR_REPLIES));
        }
        waiting.add(bytes);
        return call.reserveReply(mostBytes).whenComplete((_, _) -> waiting.add(-bytes));
    }

    /** No row has the time of a message's first receive, so ApproximateFirstReceiveTimestamp is left out. */
    private static Map<String, Object> resultOf(SqsAnswer.Delivery delivery, Topic topic, Selection selection) {
        MessageLayout.Content content = MessageLayout.read(delivery, topic);
        Map<String, Object> message = new LinkedHashMap<>();
        message.put("MessageId", content.id());
        message.put("ReceiptHandle", new ReceiptHandle(topic.id(), delivery.offset(), delivery.number()).encode());
        message.put("MD5OfBody", Digests.md5(content.bodyBytes()));
        message.put("Body", content.body());

        Map<String, String> system = new LinkedHashMap<>();
        system.put("SenderId", topic.tenant());
        system.put("SentTimestamp", Long.toString(content.sentMillis()));
        system.put("ApproximateReceiveCount", Integer.toString(delivery.number()));
        if (content.trace() instanceof String trace) {
            system.put(SendActions.TRACE, trace);
        }
        system.keySet().removeIf(name -> !selection.hasSystem(name));
        if (!system.isEmpty()) {
            message.put("Attributes", system);
        }

        List<MessageAttribute> attributes =
                content.attributes().stream().filter(selection::has).toList();
        if (!attributes.isEmpty()) {
            message.put("MD5OfMessageAttributes", MessageAttribute.md5Of(attributes));
            message.put(
                    "MessageAttributes",
                    attributes.stream().collect(Collectors.toMap(MessageAttribute::name, MessageAttribute::toResult)));
        }
        return message;
    }

    private static Change deletion(Parameters entry) {
        return new Change(ReceiptHandle.parse(entry.text("ReceiptHandle")), Settlement.DELETE);
    }

    private static Change change(Parameters entry) {
        int seconds =
                entry.number("VisibilityTimeout", QueueAttribute.VISIBILITY.least, QueueAttribute.VISIBILITY.most);
        return new Change(ReceiptHandle.parse(entry.text("ReceiptHandle")), 1000 * seconds);
    }

    private Action settling(boolean isBatch, Action.Kind kind, Function<Parameters, Change> read) {
        return new Action(kind, (call, parameters) -> {
            String name = QueueNames.topicIn(parameters, call);
            Entries<Change> changes = Entries.of(parameters, isBatch, read);
            Function<Topic, CompletableFuture<Map<String, Object>>> work = topic -> settle(call, topic, changes);
            // A handle that doesn't fit may be of a new queue of this name, which this node has yet to hear of.
            return () -> queues.with(
                    call,
                    name,
                    AclOperation.READ,
                    topic -> changes.values().stream()
                                    .allMatch(change -> change.handle.topicId().equals(topic.id()))
                            ? work.apply(topic)
                            : queues.afterSync(call, () -> work.apply(queues.require(call, name, AclOperation.READ))));
        });
    }

    private CompletableFuture<Map<String, Object>> settle(SqsCall call, Topic topic, Entries<Change> changes) {
        Entries<Settlement> entries = changes.map(change -> {
            if (!change.handle.topicId().equals(topic.id())) {
                throw SqsError.RECEIPT_HANDLE_IS_INVALID.because("The receipt handle is of another queue.");
            }
            return new Settlement(change.handle.offset(), change.handle.delivery(), change.hideMillis);
        });
        List<Settlement> settlements = entries.values();
        if (settlements.isEmpty()) {
            return WatchedFuture.completedFuture(entries.toResult(_ -> Map.of()));
        }
        boolean isHarmfulIfLate = settlements.getFirst().hideMillis() != Settlement.DELETE;
        return desk.settle(topic, settlements, QueueAccess.clientOf(call, topic, AclOperation.READ, isHarmfulIfLate))
                .thenApplyAsync(
                        answer ->
                                resultOf(entries, QueueAccess.requireOk(answer).notInFlight()),
                        call.loop());
    }

    private static Map<String, Object> resultOf(Entries<Settlement> entries, List<Integer> notInFlight) {
        PrimitiveIterator.OfInt places = IntStream.range(0, Integer.MAX_VALUE).iterator();
        return entries.map(settlement -> {
                    if (notInFlight.contains(places.nextInt())) {
                        throw SqsError.MESSAGE_NOT_INFLIGHT.because(
                                "The message has been deleted, or this receipt's visibility timeout has ended.");
                    }
                    return settlement;
                })
                .toResult(_ -> Map.of());
    }
}
