package quire.feature.tiering.write;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.flow.AmpleBudget;
import quire.model.Headroom;
import quire.model.OffsetRange;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Build;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;
import quire.spi.PieceView;
import quire.spi.ReadBarrier;
import quire.spi.ReplicaView;

/**
 * One journal's leader with the default times, and with no disk, followers or network. It runs weeks and large maps in seconds, which
 * the simulator can't. The bucket answers at once.
 */
final class LoneLeader {
    static final Duration UPLOAD = ofMinutes(5);

    private static final int EPOCH = 1;
    private static final long EPOCH_ID = 5;

    final JournalState state = new JournalState();
    final ClusterState cluster = new ClusterState();
    final SimulatedBucket bucket;
    final UploadService service;
    boolean commits = true;
    boolean canReadItsDisk = true;
    Runnable beforeEachCall = () -> {};
    int mostCallsAtOnce;
    long mostBufferBytes;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Map<Long, List<CommittedBatch>> batches = new HashMap<>();

    private final JournalTiering tiering;
    private final ControlLog log;
    private final Map<String, Long> batchBytesByObject = new HashMap<>();
    private final JournalKind kind;
    private int epoch = EPOCH;
    private int lossEpoch;
    private int callsUnderWay;
    private long appended;
    private long nowMillis = 1;

    LoneLeader(int objectBytes, JournalKind kind) {
        this.kind = kind;
        bucket = new SimulatedBucket(new SplittableRandom(1), this::carry);
        change(new Change.Founded(1));
        change(new Change.FinaliseVersion(Build.THIS.newest()));
        var settings = new BucketSettings(
                ofHours(1).toMillis(),
                UPLOAD.toMillis(),
                objectBytes,
                objectBytes / 64,
                0,
                ofHours(12).toMillis());
        var connection = new BucketService(
                new BucketHost(bucket, settings, tasks::add, new SplittableRandom(2), () -> 0, () -> new byte[0]),
                cluster::clusterId,
                cluster::restoration,
                () -> SimulatedBucket.ALONE,
                tasks::add,
                AmpleBudget.create());
        var barrier = new ReadBarrier(0, cluster, tasks::add, () -> completedFuture(true), () -> true);
        ReplicaView replica = standIn(
                ReplicaView.class,
                Map.of(
                        "state",
                        _ -> state,
                        "end",
                        _ -> appended,
                        "earlyEvictions",
                        _ -> List.of(),
                        "scan",
                        with -> scan((List<?>) with[0], (ReplicaView.Visitor) with[2])));
        log = standIn(
                ControlLog.class,
                Map.of(
                        "isOpen",
                        _ -> commits || appended == state.position(),
                        "headroom",
                        _ -> Headroom.AMPLE,
                        "appendControl",
                        with -> append((Payload) with[0])));
        service = new UploadService(standIn(
                NodeContext.class,
                Map.of(
                        "service",
                        _ -> connection,
                        "engine",
                        _ -> (Executor) tasks::add,
                        "cluster",
                        _ -> cluster,
                        "barrier",
                        _ -> barrier,
                        "elapsedNanos",
                        _ -> nowMillis * 1_000_000,
                        "isShortOfSpace",
                        _ -> false)));
        tiering = new JournalTiering(
                service,
                standIn(
                        JournalContext.class,
                        Map.of("id", _ -> 0, "row", _ -> row(), "replica", _ -> replica, "nowMillis", _ -> nowMillis)));
        connection.tick();
        commit(new Payload.EpochStart(EPOCH_ID));
        tiering.tick(log);
    }

    private JournalRow row() {
        return new JournalRow(
                0, 1, epoch, 0, List.of(0), List.of(new Member(0, EPOCH_ID, 1)), JournalRow.NOBODY, lossEpoch, kind);
    }

    void beginEpoch(long id) {
        tiering.onLeadershipEnded();
        settle();
        epoch++;
        commit(new Payload.EpochStart(id));
        tiering.tick(log);
    }

    /** One that costs nothing. */
    void acceptLoss(long epochId) {
        lossEpoch = epoch + 1;
        beginEpoch(epochId);
    }

    private void carry(Runnable call) {
        mostCallsAtOnce = Math.max(mostCallsAtOnce, ++callsUnderWay);
        tasks.add(() -> {
            callsUnderWay--;
            mostBufferBytes = Math.max(mostBufferBytes, service.bucket.takenBufferBytes());
            beforeEachCall.run();
            call.run();
        });
    }

    void forgetPeaks() {
        mostCallsAtOnce = 0;
        mostBufferBytes = 0;
    }

    private static <T> T standIn(Class<T> type, Map<String, Function<Object[], Object>> methods) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, with) -> Objects.requireNonNull(methods.get(method.getName()), method.getName())
                        .apply(with)));
    }

    void change(Change change) {
        cluster.apply(new ChangeSet(cluster.version() + 1, List.of(change)), ClusterState.Observer.NONE);
    }

    Topic createTopic(int partitions, Duration retention) {
        long number = Math.max(1, cluster.catalog().nextTopicNumber());
        var topic = new Topic(
                "tenant" + number + ".orders",
                number,
                0,
                0,
                new int[partitions],
                Map.of(Topic.RETENTION_MS, "" + retention.toMillis()));
        change(new Change.PutTopic(topic));
        return topic;
    }

    /** It is applied after the tasks that are waiting. */
    CompletableFuture<Outcome> append(Payload payload) {
        var entry = new Entry(appended++, epoch, nowMillis, payload);
        tasks.add(() -> {
            if (commits) {
                state.apply(entry);
                tiering.onApplied(entry);
            }
        });
        return new CompletableFuture<>();
    }

    void commit(Payload payload) {
        var _ = append(payload);
        settle();
    }

    private void settle() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        if (service.unexpectedFailure() != null) {
            throw new AssertionError(service.unexpectedFailure());
        }
        assertThat(service.bucket.takenBufferBytes())
                .as("buffers that nothing is using")
                .isZero();
    }

    void write(long pieceId, int bodyBytes) {
        BatchBytes batch = BatchBytes.around(new byte[bodyBytes], 1, nowMillis);
        batch.stamp(state.nextOffset(pieceId), epoch);
        batches.computeIfAbsent(pieceId, _ -> new ArrayList<>())
                .add(new CommittedBatch(pieceId, nowMillis, bytesEver(pieceId), batch));
        commit(new Payload.Batch(pieceId, batch));
    }

    List<CommittedBatch> batchesOf(long pieceId) {
        return batches.getOrDefault(pieceId, List.of());
    }

    private long bytesEver(long pieceId) {
        return state.partition(pieceId) instanceof PieceView piece ? piece.bytesEver() : 0;
    }

    private boolean scan(List<?> wanted, ReplicaView.Visitor visitor) {
        for (int index = 0; index < wanted.size(); index++) {
            var each = (ReplicaView.Wanted) wanted.get(index);
            for (CommittedBatch batch : read(each.range(), each.maxBytes())) {
                visitor.visit(index, BatchView.of(batch));
            }
        }
        return true;
    }

    private List<CommittedBatch> read(OffsetRange range, int maxBytes) {
        if (!canReadItsDisk || range.from() < state.localStart(range.partitionId())) {
            return List.of();
        }
        List<CommittedBatch> wanted = batchesOf(range.partitionId()).subList((int) range.from(), (int) range.to());
        return wanted.stream()
                .takeWhile(batch -> batch.bytesBefore() - wanted.getFirst().bytesBefore() < maxBytes)
                .toList();
    }

    /** Has the state and the map take on an evicted object with so many bytes of each partition. The bucket never gets it. */
    List<Extent> pretendToTier(Topic topic, int bytesEach) {
        var name = new ObjectName(1, 0, EPOCH, EPOCH_ID, service.nextSequence());
        List<Extent> extents = new ArrayList<>();
        for (int index = 0; index < topic.partitionCount(); index++) {
            long id = topic.partitionId(index);
            long base = state.nextOffset(id);
            BatchBytes header = BatchBytes.around(new byte[0], bytesEach / 1000, nowMillis);
            header.stamp(base, EPOCH);
            var batch = new Payload.Batch(id, header);
            state.applyBatch(new Entry(appended++, EPOCH, nowMillis, batch), batch, bytesEach, () -> {});
            var span = new Span(
                    base,
                    state.nextOffset(id),
                    bytesEver(id) - bytesEach,
                    bytesEver(id),
                    nowMillis - 6000,
                    nowMillis,
                    EPOCH,
                    EPOCH,
                    nowMillis);
            extents.add(new Extent(
                    PieceKey.of(Objects.requireNonNull(state.partition(id))),
                    span,
                    new Place(name, index * bytesEach, bytesEach),
                    1000));
        }
        commit(TierEntry.Tiered.of(extents));
        commit(new Payload.Evictions(extents.stream()
                .map(each -> new Payload.Eviction(
                        each.piece().pieceId(),
                        each.span().endOffset(),
                        each.span().bytesAfter()))
                .toList()));
        return extents;
    }

    /** With a tick every ten seconds, or at the end. */
    void runFor(Duration time) {
        for (long end = nowMillis + time.toMillis(); nowMillis < end; ) {
            nowMillis = Math.min(end, nowMillis + 10_000);
            tiering.tick(log);
            settle();
        }
    }

    Tiers tiers() {
        return state.machine(Tiers.TYPE);
    }

    /** Its retained extents, as a reader finds them. */
    List<Extent> extentsOf(long pieceId) {
        PieceKey piece = PieceKey.of(Objects.requireNonNull(state.partition(pieceId)));
        List<Extent> found = new ArrayList<>();
        tiers().map().runs().stream()
                .filter(run -> run.mayHold(piece))
                .forEach(run -> found.addAll(await(run.tree().find(bucket, piece, _ -> true, Integer.MAX_VALUE))));
        found.addAll(tiers().map().recentOf(piece));
        found.removeIf(extent -> extent.span().endOffset() <= state.startOffset(pieceId));
        return found;
    }

    void assertAllIsInTheBucket(long pieceId) {
        assertThat(extentsOf(pieceId).stream()
                        .flatMap(
                                extent -> await(new ObjectReader(bucket)
                                                .read(extent, extent.span().baseOffset(), Integer.MAX_VALUE))
                                        .stream())
                        .map(Span::of)
                        .toList())
                .isNotEmpty()
                .isEqualTo(batchesOf(pieceId).stream().map(Span::of).toList());
    }

    /** In all objects, retired or not. It leaves out the formats' own bytes, which tiny batches would exaggerate. */
    long batchBytesInTheBucket() {
        return bucket.objects().entrySet().stream()
                .filter(object -> !object.getKey().matches("(owner|nodes)/.*"))
                .mapToLong(object -> batchBytesByObject.computeIfAbsent(
                        object.getKey(),
                        key -> await(new ObjectReader(bucket)
                                        .directory(ObjectName.parse(key).orElseThrow(), object.getValue().length))
                                .stream()
                                .mapToLong(extent -> extent.span().sizeBytes())
                                .sum()))
                .sum();
    }

    long bucketBytes() {
        return bucket.objects().values().stream()
                .mapToLong(bytes -> bytes.length)
                .sum();
    }

    private <T> T await(CompletableFuture<T> future) {
        settle();
        return future.resultNow();
    }
}
