package quire.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownProducerIdException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import quire.feature.queues.delivery.QueueSettings;
import quire.groups.api.OffsetCommitApi;
import quire.http.ApiException;
import quire.kafka.QueueDetails;
import quire.kafka.batch.MessageCopies;
import quire.kafka.batch.StoredRecords;
import quire.kafka.names.Namespace;

/**
 * Writes a share group's dead letters to the partitions that they came from, each once. It goes in steps:
 *
 * <ol>
 *   <li>It saves the step's range of letters, and a new producer id, in the consumer group GROUP-redrive.
 *   <li>It sends each origin its letters as that producer's first batch.
 *   <li>It saves that the step is done.
 * </ol>
 *
 * <p>Whoever finds a step half done repeats it, and the partitions recognise the batches that they have.
 */
public final class Redrive {
    /** Steps start small, so that a tenant with a low quota isn't put in debt for minutes. */
    private static final int FIRST_STEP_BYTES = 16 << 10;

    private static final int MAX_STEP_BYTES = 512 << 10;

    /** These, and as many that have refused a letter, must fit in a commit's metadata. */
    private static final int MAX_STEP_ORIGINS = 12;

    /**
     * @param deadLetterTopic empty if the group has none, and the messages were parked
     * @param aborted passed over, since their transactions were aborted
     * @param awaitedTopics those whose letters are kept until the group has queues there
     * @param abandonedTopics more such topics than can be remembered. Their letters are passed over.
     * @param finished whether no other dead letter is left that was there when it began
     */
    public record Result(
            String group,
            String deadLetterTopic,
            long redriven,
            long notTheGroups,
            long aborted,
            SortedSet<String> awaitedTopics,
            SortedSet<String> abandonedTopics,
            boolean dryRun,
            boolean finished) {}

    private final String group;
    private final long most;
    private final boolean isDryRun;
    private final ReadLimits limits;

    /** Anybody who may write to the dead-letter topic can forge a letter, so only partitions in which the group has a queue get any. */
    private final Set<TopicPartition> queues = new HashSet<>();

    /** The same without those that have refused a letter. */
    private final Set<TopicPartition> targets = new HashSet<>();

    private final Set<String> knownTopics = new HashSet<>();
    private final SortedSet<String> awaitedTopics = new TreeSet<>();
    private final SortedSet<String> abandonedTopics = new TreeSet<>();
    private final List<String> refusals = new ArrayList<>();
    private long stepBytes = FIRST_STEP_BYTES;
    private long maxStepBytes = MAX_STEP_BYTES;
    private long redriven;
    private long others;
    private long aborted;

    public Redrive(String group, long most, boolean isDryRun, ReadLimits limits) {
        this.group = group;
        this.most = most;
        this.isDryRun = isDryRun;
        this.limits = limits;
    }

    /** Empty if it has none. */
    public static String deadLetterTopic(Admin admin, String group) throws InterruptedException {
        var resource = new ConfigResource(ConfigResource.Type.GROUP, group);
        return Objects.requireNonNull(
                        Answers.await(admin.describeConfigs(List.of(resource)).all())
                                .get(resource))
                .get(QueueSettings.DEAD_LETTER_TOPIC)
                .value();
    }

    /** It stops at the present ends, or messages that die again would go round for ever. */
    public Result run(Admin admin, ClientFactory clients) throws InterruptedException {
        QueueReport report = QueueReport.fetch(admin, clients, group);
        String topic = deadLetterTopic(admin, group);
        if (topic.isEmpty()) {
            return reviveParked(report, admin, clients);
        }
        LetterOrigins origins;
        try (var calls = new GroupCalls(admin, clients)) {
            origins = new LetterOrigins(group, calls.fullName(group));
        }
        Namespace ownNames = origins.ownNames();
        for (QueueReport.OfPartition queue : report.partitions()) {
            queues.add(new TopicPartition(ownNames.toFull(queue.topic()), queue.partition()));
            knownTopics.add(ownNames.toFull(queue.topic()));
        }
        targets.addAll(queues);
        Uuid topicId = TopicDetails.describe(admin, topic).topicId();
        boolean isFinished = true;
        try (var reader = new TopicReader(admin, clients, topic, limits);
                var ledger = new RedriveLedger(admin, clients, group + OffsetCommitApi.REDRIVE_SUFFIX);
                var sender = new BatchSender(admin, clients)) {
            Map<TopicPartition, Long> ends = Offsets.at(OffsetSpec.latest(), admin, reader.partitions());
            Map<TopicPartition, Long> starts = Offsets.at(OffsetSpec.earliest(), admin, reader.partitions());
            if (!isDryRun) {
                ledger.takeOver(topic);
            }
            for (var end : ends.entrySet()) {
                TopicPartition partition = end.getKey();
                long start = starts.getOrDefault(partition, 0L);
                var place = new RedrivePlace(
                        topicId,
                        savedPlaces(admin, group, List.of(partition)).get(partition),
                        start,
                        origins,
                        knownTopics);
                isFinished &= new Pass(partition, place, new FetchedLetters(reader, partition), origins, ledger, sender)
                        .run(start, end.getValue());
                place.awaitedTopics(queues, knownTopics).forEach(name -> awaitedTopics.add(ownNames.toShort(name)));
            }
        } catch (KafkaException e) {
            throw withProgress(Answers.causeOf(e));
        } catch (ApiException e) {
            throw new ApiException(e.status(), withProgress(e.reason()));
        }
        if (!refusals.isEmpty()) {
            throw new ApiException(ApiException.CONFLICT, withProgress(refusals.getFirst()));
        }
        return new Result(
                group, topic, redriven, others, aborted, awaitedTopics, abandonedTopics, isDryRun, isFinished);
    }

    /** They never left their partitions, so only this group gets them again. */
    private Result reviveParked(QueueReport report, Admin admin, ClientFactory clients) throws InterruptedException {
        if (report.total().parked() == 0) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "group " + group + " has no dead-letter topic, and no parked messages; its setting "
                            + QueueSettings.DEAD_LETTER_TOPIC + " names such a topic");
        }
        try (var calls = new GroupCalls(admin, clients)) {
            for (QueueReport.OfPartition queue : report.partitions()) {
                long parked = queue.counts().parked();
                long count = limits.isOverdue() ? 0 : Math.min(parked, most - redriven);
                if (count > 0 && !isDryRun) {
                    var partition = new TopicPartition(queue.topic(), queue.partition());
                    calls.send(
                            group,
                            new AlterShareGroupOffsetsRequest.Builder(
                                    QueueDetails.redrive(group, partition, parked - count)));
                }
                redriven += count;
            }
        } catch (KafkaException e) {
            throw withProgress(Answers.causeOf(e));
        }
        boolean isFinished = redriven == report.total().parked();
        return new Result(group, "", redriven, 0, 0, awaitedTopics, abandonedTopics, isDryRun, isFinished);
    }

    static Map<TopicPartition, OffsetAndMetadata> savedPlaces(
            Admin admin, String group, List<TopicPartition> partitions) throws InterruptedException {
        var wanted = new ListConsumerGroupOffsetsSpec().topicPartitions(partitions);
        return Answers.await(admin.listConsumerGroupOffsets(Map.of(group + OffsetCommitApi.REDRIVE_SUFFIX, wanted))
                .partitionsToOffsetAndMetadata());
    }

    /** Callers tell these three kinds of failure apart. */
    private KafkaException withProgress(Throwable cause) {
        String message = withProgress(Objects.toString(cause.getMessage(), cause.toString()));
        return switch (cause) {
            case AuthorizationException _ -> new AuthorizationException(message);
            case RetriableException _ -> new TimeoutException(message);
            default -> new KafkaException(message);
        };
    }

    private String withProgress(String reason) {
        return isDryRun
                ? reason
                : "stopped after redriving %d messages, and the next redrive goes on from there: %s"
                        .formatted(redriven, reason);
    }

    /** Goes through one partition of the dead-letter topic. */
    private final class Pass {
        private final TopicPartition partition;
        private final RedrivePlace place;
        private final FetchedLetters letters;
        private final LetterOrigins origins;
        private final RedriveLedger ledger;
        private final BatchSender sender;

        /** The present step's letters, by their origins. */
        private final Map<TopicPartition, SortedSet<Long>> due = new LinkedHashMap<>();

        private long dueBytes;
        private long dueCount;

        /** Written, but not yet saved as that. */
        private long unsaved;

        Pass(
                TopicPartition partition,
                RedrivePlace place,
                FetchedLetters letters,
                LetterOrigins origins,
                RedriveLedger ledger,
                BatchSender sender) {
            this.partition = partition;
            this.place = place;
            this.letters = letters;
            this.origins = origins;
            this.ledger = ledger;
            this.sender = sender;
        }

        /** Returns whether it got to the end. */
        boolean run(long start, long end) throws InterruptedException {
            if (place.step instanceof RedrivePlace.Step step) {
                long from = Math.max(start, step.from());
                if (!letters.cover(from, step.to())) {
                    return false;
                }
                sort(from, step.to(), false);
                if (dueCount > most - redriven) {
                    if (redriven < most) {
                        refusals.add(
                                "an earlier redrive left %d messages half written, and they can only be finished together"
                                        .formatted(dueCount));
                    }
                    return false;
                }
                finish(step, from);
            }
            for (long from = place.firstOwedTo(targets);
                    place.step == null && from < end;
                    from = place.firstOwedTo(targets)) {
                if (redriven >= most
                        || refusals.size() >= MAX_STEP_ORIGINS
                        || !awaitQuota()
                        || !letters.cover(from, from + 1)) {
                    return false;
                }
                long to = sort(from, end, true);
                boolean writes = dueCount > 0 && !isDryRun;
                var step = new RedrivePlace.Step(writes ? ledger.newProducerId() : 0, from, to);
                if (writes) {
                    place.step = step;
                    save();
                }
                finish(step, from);
                stepBytes = Math.min(
                        maxStepBytes,
                        sender.throttleMillis() > 0 ? Math.max(FIRST_STEP_BYTES, stepBytes / 2) : 2 * stepBytes);
            }
            return place.step == null;
        }

        /** Finds the letters that are due from an offset on, and returns where it stopped. */
        private long sort(long from, long end, boolean mayStopSooner) {
            due.clear();
            dueBytes = 0;
            dueCount = 0;
            return letters.visit(from, end, letter -> {
                boolean isNew = letter.offset() >= place.offset();
                if (mayStopSooner && letter.offset() > from && (limits.isOverdue() || redriven + dueCount >= most)) {
                    return false;
                } else if (!(origins.of(letter).orElse(null)
                        instanceof LetterOrigins.Origin(var origin, boolean wasAborted))) {
                    others += isNew ? 1 : 0;
                } else if (wasAborted) {
                    aborted += isNew ? 1 : 0;
                } else if (from <= place.offsetOf(origin) && place.offsetOf(origin) <= letter.offset()) {
                    if (mayStopSooner && !hasRoomFor(origin, letter)) {
                        return false;
                    }
                    due.computeIfAbsent(origin, _ -> new TreeSet<>()).add(letter.offset());
                    dueBytes += letter.sizeBytes();
                    dueCount += targets.contains(origin) ? 1 : 0;
                }
                return true;
            });
        }

        private boolean hasRoomFor(TopicPartition origin, StoredRecords letter) {
            return due.isEmpty()
                    || (dueBytes + letter.sizeBytes() <= stepBytes
                            && (due.size() < MAX_STEP_ORIGINS || due.containsKey(origin)));
        }

        /** The step stays half done if the time is up, or if it fails. */
        private void finish(RedrivePlace.Step step, long from) throws InterruptedException {
            Map<TopicPartition, Long> held = new HashMap<>();
            try {
                for (var each : due.entrySet()) {
                    TopicPartition origin = each.getKey();
                    if (targets.contains(origin) && sender.throttleMillis() > 0 && !awaitQuota()) {
                        return;
                    }
                    if (targets.contains(origin) && (isDryRun || tryWrite(origin, each.getValue(), step, from))) {
                        place.noteWritten(origin, step.to());
                        unsaved += each.getValue().size();
                    } else {
                        held.put(origin, each.getValue().first());
                    }
                }
                place.pass(from, step.to(), held, knownTopics);
                place.step = null;
                place.shrink(queues, knownTopics)
                        .forEach(name -> abandonedTopics.add(origins.ownNames().toShort(name)));
            } finally {
                save();
            }
        }

        /** If the partition refuses these very messages, later steps are smaller, until the one that it won't take is found. */
        private boolean tryWrite(TopicPartition origin, SortedSet<Long> offsets, RedrivePlace.Step step, long from) {
            var named = new TopicPartition(origins.ownNames().toShort(origin.topic()), origin.partition());
            try {
                CompressionType codec = letters.codecAt(offsets.first());
                Function<Compression, Long> send =
                        compression -> sender.send(named, letters.copy(offsets, compression, step.producerId()));
                var _ = offsets.size() == 1
                        ? MessageCopies.fitting(codec, send)
                        : send.apply(Compression.of(codec).build());
                return true;
            } catch (RecordTooLargeException | InvalidRecordException | UnknownProducerIdException e) {
                if (offsets.size() > 1) {
                    maxStepBytes = dueBytes / 2;
                } else {
                    targets.remove(origin);
                    maxStepBytes = MAX_STEP_BYTES;
                    refusals.add("%s refuses the letter at offset %d of %s. %s"
                            .formatted(named, offsets.first(), partition, e.getMessage()));
                }
                return false;
            } catch (OutOfOrderSequenceException e) {
                if (from == step.from()) {
                    throw e;
                }
                // The partition has the batch as it was before retention took its first letters.
                return true;
            }
        }

        /** Returns false if the time is up. */
        private boolean awaitQuota() throws InterruptedException {
            while (sender.throttleMillis() > 0 && !limits.isOverdue()) {
                Thread.sleep(Math.min(sender.throttleMillis(), 1000));
                ledger.keepAlive();
            }
            return !limits.isOverdue();
        }

        private void save() throws InterruptedException {
            if (!isDryRun) {
                ledger.save(partition, place.toCommit());
            }
            redriven += unsaved;
            unsaved = 0;
        }
    }
}
