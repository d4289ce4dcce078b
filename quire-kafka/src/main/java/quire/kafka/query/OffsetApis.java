package quire.kafka.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import quire.kafka.ApiHandler;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Directory;
import quire.kafka.cluster.Directory.Question;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionRef;

/** ListOffsets and OffsetForLeaderEpoch. Consumers move to what these say, so only a confirmed leader answers. */
public record OffsetApis(Directory directory) {
    private static final int MAX_FRAME_BYTES = 8 << 20;
    private static final int FIRST_LIST_VERSION_WITH_EPOCH = 4;
    /** Later versions add searches for the largest timestamp and for tiered storage. */
    private static final int LATEST_LIST_VERSION = 6;
    /** Each holds a batch in memory. */
    private static final int CONCURRENT_SEARCHES = 4;

    public List<ApiHandler> handlers() {
        return List.of(
                ApiHandler.of(ApiKeys.LIST_OFFSETS, ListOffsetsRequestData.class, MAX_FRAME_BYTES, this::listOffsets)
                        .versions(ApiKeys.LIST_OFFSETS.oldestVersion(), LATEST_LIST_VERSION),
                ApiHandler.of(
                        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                        OffsetForLeaderEpochRequestData.class,
                        MAX_FRAME_BYTES,
                        this::epochEnds));
    }

    private CompletableFuture<ListOffsetsResponseData> listOffsets(
            RequestContext context, ListOffsetsRequestData request) {
        List<Question> questions = new ArrayList<>();
        for (var topic : request.topics()) {
            for (var partition : topic.partitions()) {
                questions.add(new Question(
                        PartitionRef.named(topic.name(), partition.partitionIndex()), partition.currentLeaderEpoch()));
            }
        }
        return directory
                .locateForCertain(questions, context.executor())
                .thenComposeAsync(found -> listOffsets(context, request, found.iterator()), context.executor());
    }

    private static CompletableFuture<ListOffsetsResponseData> listOffsets(
            RequestContext context, ListOffsetsRequestData request, Iterator<Location> locations) {
        var response = new ListOffsetsResponseData();
        List<Supplier<CompletableFuture<?>>> searches = new ArrayList<>();
        for (var topic : request.topics()) {
            var answers = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                Location location = locations.next();
                var answer = new ListOffsetsPartitionResponse()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorCode(location.error().code());
                answers.partitions().add(answer);
                if (!(location instanceof Location.Here here)) {
                    continue;
                }
                long time = partition.timestamp();
                if (time == ListOffsetsRequest.LATEST_TIMESTAMP) {
                    setOffset(answer, here.nextOffset(), here, context);
                } else if (time == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                    setOffset(answer, here.startOffset(), here, context);
                } else if (time < 0) {
                    answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                } else {
                    searches.add(() -> search(answer, time, here, context));
                }
            }
        }
        return fewAtATime(searches).thenApply(_ -> response);
    }

    private static CompletableFuture<?> search(
            ListOffsetsPartitionResponse answer, long time, Location.Here here, RequestContext context) {
        return new TimeSearch(here, time, context.background())
                .from(here.startOffset())
                .thenAccept(result -> result.ifPresent(
                        found -> setOffset(answer.setTimestamp(found.timestamp()), found.offset(), here, context)))
                .exceptionally(_ -> {
                    answer.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
                    return null;
                });
    }

    private static CompletableFuture<Void> fewAtATime(List<Supplier<CompletableFuture<?>>> tasks) {
        CompletableFuture<?>[] chains = new CompletableFuture<?>[CONCURRENT_SEARCHES];
        Arrays.fill(chains, CompletableFuture.completedFuture(null));
        for (int i = 0; i < tasks.size(); i++) {
            var task = tasks.get(i);
            chains[i % chains.length] = chains[i % chains.length].thenCompose(_ -> task.get());
        }
        return CompletableFuture.allOf(chains);
    }

    private static void setOffset(
            ListOffsetsPartitionResponse answer, long offset, Location.Here here, RequestContext context) {
        answer.setOffset(offset);
        if (context.version() >= FIRST_LIST_VERSION_WITH_EPOCH) {
            answer.setLeaderEpoch(here.journal().epoch());
        }
    }

    /**
     * Consumers ask this to learn whether what they read was truncated. They only ever read what is committed, which
     * every later leader has, so the partition's end is a safe answer for any epoch, and no history is kept.
     */
    private CompletableFuture<OffsetForLeaderEpochResponseData> epochEnds(
            RequestContext context, OffsetForLeaderEpochRequestData request) {
        List<Question> questions = new ArrayList<>();
        for (var topic : request.topics()) {
            for (var partition : topic.partitions()) {
                questions.add(new Question(
                        PartitionRef.named(topic.topic(), partition.partition()), partition.currentLeaderEpoch()));
            }
        }
        return directory
                .locateForCertain(questions, context.executor())
                .thenApplyAsync(found -> epochEnds(request, found.iterator()), context.executor());
    }

    private static OffsetForLeaderEpochResponseData epochEnds(
            OffsetForLeaderEpochRequestData request, Iterator<Location> locations) {
        var response = new OffsetForLeaderEpochResponseData();
        for (var topic : request.topics()) {
            var answers = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                Location location = locations.next();
                var answer = new EpochEndOffset()
                        .setPartition(partition.partition())
                        .setErrorCode(location.error().code());
                if (location instanceof Location.Here here) {
                    answer.setLeaderEpoch(Math.min(
                                    partition.leaderEpoch(), here.journal().epoch()))
                            .setEndOffset(here.nextOffset());
                }
                answers.partitions().add(answer);
            }
        }
        return response;
    }
}
