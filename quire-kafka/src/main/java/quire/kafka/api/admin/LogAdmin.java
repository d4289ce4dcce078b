package quire.kafka.api.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.resource.ResourceType;
import quire.kafka.InternalTopics;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.Outcome;
import quire.model.WatchedFuture;

/** DeleteRecords and DescribeLogDirs: what partitions hold. */
public record LogAdmin(PartitionLocator locator) {
    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final int WAITS_FOR_ARRIVALS = 3;

    /** No partition has a folder of its own, so there is one notional folder for all. */
    private static final String LOG_DIR = "/journals";

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DELETE_RECORDS,
                        DeleteRecordsRequestData.class,
                        r -> RequiredAccess.topics(AclOperation.DELETE, r.topics(), t -> t.name())
                                .forEach(ResourceType.TOPIC),
                        NameFields.of("topics.name"),
                        Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL,
                        this::trim),
                ApiSpec.of(
                        ApiKeys.DESCRIBE_LOG_DIRS,
                        DescribeLogDirsRequestData.class,
                        r -> RequiredAccess.topics(AclOperation.DESCRIBE, r.topics(), t -> t.topic()),
                        NameFields.of("topics.topic", "results.topics.name").plain("results.logDir"),
                        Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describe));
    }

    private CompletableFuture<DescribeLogDirsResponseData> describe(
            RequestContext context, DescribeLogDirsRequestData request) {
        context.requireIntendedNode();
        return new LogAdmin(locator.seenBy(context.caller())).sizes(request, context.executor());
    }

    private CompletableFuture<DeleteRecordsResponseData> trim(
            RequestContext context, DeleteRecordsRequestData request) {
        List<PartitionLocator.Question> questions = request.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new PartitionLocator.Question(
                                PartitionRef.named(topic.name(), partition.partitionIndex()),
                                PartitionLocator.NO_EPOCH)))
                .toList();
        return locator.seenBy(context.caller(), AclOperation.DELETE)
                .confirming()
                .locateForCertain(questions, context.executor())
                .thenComposeAsync(found -> trim(context, request, found.iterator()), context.executor());
    }

    private CompletableFuture<DeleteRecordsResponseData> trim(
            RequestContext context, DeleteRecordsRequestData request, Iterator<Location> locations) {
        var response = new DeleteRecordsResponseData();
        List<CompletableFuture<?>> trims = new ArrayList<>();
        for (var topic : request.topics()) {
            var results = new DeleteRecordsTopicResult().setName(topic.name());
            response.topics().add(results);
            for (var partition : topic.partitions()) {
                var result = new DeleteRecordsPartitionResult().setPartitionIndex(partition.partitionIndex());
                results.partitions().add(result);
                Location location = locations.next();
                trims.add(trim(context, location, partition.offset())
                        .thenAccept(error -> report(location, error, result)));
            }
        }
        return WatchedFuture.allOf(trims.toArray(CompletableFuture[]::new)).thenApply(_ -> response);
    }

    private void report(Location location, Errors error, DeleteRecordsPartitionResult result) {
        result.setErrorCode(error.code()).setLowWatermark(-1);
        if (location instanceof Location.Here here) {
            long start = here.startOffset();
            if (!locator.isStillHere(here)) {
                result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            } else if (error == Errors.NONE) {
                result.setLowWatermark(start);
            }
        }
    }

    private static CompletableFuture<Errors> trim(RequestContext context, Location location, long wanted) {
        if (!(location instanceof Location.Here here)) {
            return WatchedFuture.completedFuture(location.error());
        }
        if (InternalTopics.contains(here.topic().name())) {
            return WatchedFuture.completedFuture(Errors.INVALID_TOPIC_EXCEPTION);
        }
        if (here.topic().cleanup().compacts() && !here.topic().cleanup().deletes()) {
            return WatchedFuture.completedFuture(Errors.POLICY_VIOLATION);
        }
        long offset = wanted == DeleteRecordsRequest.HIGH_WATERMARK ? here.nextOffset() : wanted;
        if (offset < 0 || offset > here.nextOffset()) {
            return WatchedFuture.completedFuture(Errors.OFFSET_OUT_OF_RANGE);
        }
        if (offset <= here.startOffset()) {
            return WatchedFuture.completedFuture(Errors.NONE);
        }
        // Only now that the offset is fixed, so that it covers nothing that was written after the client gave up.
        context.requireClient();
        // A trim is safe to repeat, and this is the error after which admin clients do repeat it.
        return here.led()
                .trim(here.topic(), here.route(), offset)
                .thenApply(outcome -> outcome == Outcome.OK ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER);
    }

    /**
     * A partition that is between two pieces has no size yet, so the answer waits for those that are coming here. If they don't, it
     * is refused as any listing that would be incomplete is, and the client asks again.
     */
    private CompletableFuture<DescribeLogDirsResponseData> sizes(
            DescribeLogDirsRequestData request, Executor executor) {
        Map<String, DescribeLogDirsTopic> sizes = new LinkedHashMap<>();
        return locator.whenCurrent(() -> addSizes(questionsIn(request), sizes), executor)
                .thenCompose(arriving -> addOnArrival(arriving, sizes, executor, WAITS_FOR_ARRIVALS))
                .thenApply(_ -> new DescribeLogDirsResponseData()
                        .setResults(List.of(new DescribeLogDirsResult()
                                .setLogDir(LOG_DIR)
                                .setTopics(new ArrayList<>(sizes.values())))));
    }

    /** It doesn't look for further arrivals, or a steady stream of moves would keep it from ever answering. */
    private CompletableFuture<Void> addOnArrival(
            List<PartitionLocator.Question> arriving,
            Map<String, DescribeLogDirsTopic> sizes,
            Executor executor,
            int waitsLeft) {
        if (arriving.isEmpty()) {
            sizes.values()
                    .forEach(topic ->
                            topic.partitions().sort(Comparator.comparingInt(DescribeLogDirsPartition::partitionIndex)));
            return WatchedFuture.completedFuture(null);
        }
        if (waitsLeft == 0) {
            throw new StaleMetadataException("a partition that this node is to lead has no size yet");
        }
        return locator.confirming()
                .awaitArrivals(arriving, executor)
                .thenComposeAsync(
                        _ -> addOnArrival(addSizes(arriving.stream(), sizes), sizes, executor, waitsLeft - 1),
                        executor);
    }

    private Stream<PartitionLocator.Question> questionsIn(DescribeLogDirsRequestData request) {
        return request.topics() == null
                ? locator.topics().stream()
                        .flatMap(topic -> questionsAbout(
                                topic.name(),
                                IntStream.range(0, topic.partitionCount()).boxed()))
                : request.topics().stream()
                        .flatMap(topic -> questionsAbout(topic.topic(), topic.partitions().stream()));
    }

    private static Stream<PartitionLocator.Question> questionsAbout(String topic, Stream<Integer> indexes) {
        return indexes.map(
                index -> new PartitionLocator.Question(PartitionRef.named(topic, index), PartitionLocator.NO_EPOCH));
    }

    /** Lists the partitions that this node leads, so a sum over all nodes counts each message once. Returns those that are arriving. */
    private List<PartitionLocator.Question> addSizes(
            Stream<PartitionLocator.Question> questions, Map<String, DescribeLogDirsTopic> sizes) {
        List<PartitionLocator.Question> arriving = new ArrayList<>();
        questions.forEach(question -> {
            PartitionRef partition = question.partition();
            if (locator.locate(partition, PartitionLocator.NO_EPOCH) instanceof Location.Here here) {
                sizes.computeIfAbsent(here.topic().name(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(partition.index())
                                .setPartitionSize(here.journal().retainedBytes(here.pieceId())));
            } else if (locator.routeIfExpectedHere(partition, PartitionLocator.NO_EPOCH) != null) {
                arriving.add(question);
            }
        });
        return arriving;
    }
}
