package quire.kafka.api.query;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.resource.ResourceType;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionLocator.Question;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.entry.BatchInfo;

/** ListOffsets. Consumers move to what it says, so only a confirmed leader answers. */
public record ListOffsetsApi(PartitionLocator locator) {
    private static final int MAX_FRAME_BYTES = 8 << 20;
    private static final int FIRST_VERSION_WITH_EPOCH = 4;

    /** The negative times that ask something else, each with the first version that may. */
    private static final Map<Long, Integer> FIRST_VERSION_ASKING = Map.of(
            ListOffsetsRequest.LATEST_TIMESTAMP, 1,
            ListOffsetsRequest.EARLIEST_TIMESTAMP, 1,
            ListOffsetsRequest.MAX_TIMESTAMP, 7,
            ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP, 8,
            ListOffsetsRequest.LATEST_TIERED_TIMESTAMP, 9,
            ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP, 11);

    /** @param epoch that of the message at the offset; the leader's if that message is still to come */
    record Listed(long offset, int epoch, long timestamp) {
        static final Listed NOTHING = untimed(ListOffsetsResponse.UNKNOWN_OFFSET, ListOffsetsResponse.UNKNOWN_EPOCH);

        static Listed untimed(long offset, int epoch) {
            return new Listed(offset, epoch, ListOffsetsResponse.UNKNOWN_TIMESTAMP);
        }
    }

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.LIST_OFFSETS,
                ListOffsetsRequestData.class,
                r -> RequiredAccess.topics(AclOperation.DESCRIBE, r.topics(), t -> t.name())
                        .forEach(ResourceType.TOPIC),
                NameFields.of("topics.name"),
                Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                this::serve);
    }

    private CompletableFuture<ListOffsetsResponseData> serve(RequestContext context, ListOffsetsRequestData request) {
        List<Question> questions = new ArrayList<>();
        Set<PartitionRef> seen = new HashSet<>();
        Set<PartitionRef> repeated = new HashSet<>();
        for (var topic : request.topics()) {
            for (var wanted : topic.partitions()) {
                var partition = PartitionRef.named(topic.name(), wanted.partitionIndex());
                questions.add(new Question(partition, wanted.currentLeaderEpoch()));
                if (!seen.add(partition)) {
                    repeated.add(partition);
                }
            }
        }
        var confirming = locator.seenBy(context.caller()).confirming();
        return confirming.acrossMoves(
                questions,
                () -> confirming
                        .locateForCertain(questions, context.executor())
                        .thenComposeAsync(
                                found -> answer(context, request, found.iterator(), repeated), context.executor()),
                context.executor());
    }

    private CompletableFuture<ListOffsetsResponseData> answer(
            RequestContext context,
            ListOffsetsRequestData request,
            Iterator<Location> locations,
            Set<PartitionRef> repeated) {
        var response = new ListOffsetsResponseData();
        var lookups = new PartitionLookups(locator, context);
        for (var topic : request.topics()) {
            var answers = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(answers);
            for (var wanted : topic.partitions()) {
                Location location = locations.next();
                var answer = new ListOffsetsPartitionResponse().setPartitionIndex(wanted.partitionIndex());
                answers.partitions().add(answer);
                long time = wanted.timestamp();
                if (repeated.contains(PartitionRef.named(topic.name(), wanted.partitionIndex()))) {
                    answer.setErrorCode(Errors.INVALID_REQUEST.code());
                } else if (!(location instanceof Location.Here here)) {
                    answer.setErrorCode(location.error().code());
                } else if (!mayAsk(time, context.version())) {
                    answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                } else {
                    long visibleEnd = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id()
                            ? here.stableOffset()
                            : Long.MAX_VALUE;
                    PartitionLookups.Slot<Listed> slot = new PartitionLookups.Slot<>(
                            here,
                            listed -> fill(answer, visiblePart(listed, time, visibleEnd), context.version()),
                            answer::setErrorCode);
                    lookUp(time, visibleEnd, slot, lookups);
                }
            }
        }
        return lookups.run().thenApply(_ -> response);
    }

    private static boolean mayAsk(long time, short version) {
        return time >= 0
                || MessageCount.isAskedBy(time)
                || version >= FIRST_VERSION_ASKING.getOrDefault(time, Integer.MAX_VALUE);
    }

    private static void lookUp(
            long time, long visibleEnd, PartitionLookups.Slot<Listed> slot, PartitionLookups lookups) {
        Location.Here here = slot.partition();
        if (time >= 0) {
            lookups.search(slot, () -> new TimeSearch(here, time, lookups).from(0));
        } else if (time == ListOffsetsRequest.MAX_TIMESTAMP) {
            lookups.search(slot, () -> new LargestTimestampSearch(here, lookups).run());
        } else if (MessageCount.isAskedBy(time)) {
            lookups.answer(slot, Listed.untimed(MessageCount.answer(time, here), here.epoch()));
        } else if (time == ListOffsetsRequest.LATEST_TIMESTAMP) {
            lookUpEnd(visibleEnd, slot, lookups);
        } else if (time == ListOffsetsRequest.EARLIEST_TIMESTAMP
                || time == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            lookups.answer(slot, startOf(here));
        } else {
            // The rest ask about Kafka's remote storage, which no topic here has enabled.
            lookups.answer(slot, Listed.NOTHING);
        }
    }

    /** To a consumer that reads only what is committed, the partition ends at its stable offset. */
    private static Listed visiblePart(Listed listed, long time, long visibleEnd) {
        if (listed.offset() < visibleEnd) {
            return listed;
        }
        return time >= 0 || time == ListOffsetsRequest.MAX_TIMESTAMP ? Listed.NOTHING : listed;
    }

    /** The message at a stable offset is there already, and may be of an earlier epoch. */
    private static void lookUpEnd(long visibleEnd, PartitionLookups.Slot<Listed> slot, PartitionLookups lookups) {
        Location.Here here = slot.partition();
        long end = here.nextOffset();
        if (visibleEnd >= end || here.journal().startEpoch(here.pieceId()) == here.epoch()) {
            lookups.answer(slot, Listed.untimed(Math.min(visibleEnd, end), here.epoch()));
        } else {
            lookups.search(
                    slot,
                    () -> here.journal()
                            .findTimestamp(here.topic(), here.route(), visibleEnd, Long.MIN_VALUE)
                            .thenApply(batch -> Listed.untimed(
                                    visibleEnd, batch.map(BatchInfo::epoch).orElse(here.epoch()))));
        }
    }

    /** The epoch is read first. If a trim comes between, one too low is harmless, but one too high stops commits. */
    private static Listed startOf(Location.Here here) {
        int epoch = here.journal().startEpoch(here.pieceId());
        return Listed.untimed(here.startOffset(), epoch);
    }

    private static void fill(ListOffsetsPartitionResponse answer, Listed listed, short version) {
        answer.setOffset(listed.offset()).setTimestamp(listed.timestamp());
        if (version >= FIRST_VERSION_WITH_EPOCH) {
            answer.setLeaderEpoch(listed.epoch());
        }
    }
}
