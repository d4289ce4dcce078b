package quire.feature.tiering.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.map.MapRunWriter;
import quire.feature.tiering.object.Envelope;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.TierMap;
import quire.feature.tiering.state.Tiers;
import quire.flow.AmpleBudget;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Restoration;
import quire.partition.JournalState;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;
import quire.spi.PieceView;
import quire.spi.ReplicaView;

/** A journal's state, its bucket and a reader, on one thread. All the GETs that are under way are answered together, in a round. */
final class TieredJournal implements ReplicaView {
    static final int EPOCH = 1;

    final JournalState state = new JournalState();
    final List<Runnable> inTransit = new ArrayList<>();
    final SimulatedBucket bucket = new SimulatedBucket(new SplittableRandom(1), inTransit::add);
    final TierReader reader;

    private final Deque<Runnable> engine = new ArrayDeque<>();
    private final Map<Long, List<CommittedBatch>> batches = new TreeMap<>();
    private final Map<Long, Integer> uploaded = new HashMap<>();
    private final int blockBytes;
    private long sequence;
    long nowMillis = 1000;

    TieredJournal(int blockBytes, long memoryBytes) {
        this.blockBytes = blockBytes;
        var settings = new BucketSettings(0, 1000, 64 * blockBytes, blockBytes, memoryBytes);
        var host = new BucketHost(bucket, settings, Runnable::run, new SplittableRandom(2), () -> 0, () -> new byte[0]);
        reader = new TierReader(
                new BucketService(
                        host,
                        () -> 1,
                        () -> Restoration.NONE,
                        () -> SimulatedBucket.ALONE,
                        engine::add,
                        AmpleBudget.create()),
                engine::add);
        apply(new Payload.EpochStart(5));
    }

    void apply(Payload payload) {
        state.apply(new Entry(state.position(), EPOCH, nowMillis, payload));
    }

    void write(long pieceId, int records, int bodyBytes, int epoch, long timestamp) {
        BatchBytes batch = BatchBytes.around(new byte[bodyBytes], records, timestamp);
        batch.stamp(state.nextOffset(pieceId), epoch);
        long bytesBefore = state.partition(pieceId) instanceof PieceView piece ? piece.bytesEver() : 0;
        apply(new Payload.Batch(pieceId, batch));
        batchesOf(pieceId).add(new CommittedBatch(pieceId, nowMillis, bytesBefore, batch));
    }

    /** All that it ever held. */
    List<CommittedBatch> batchesOf(long pieceId) {
        return batches.computeIfAbsent(pieceId, _ -> new ArrayList<>());
    }

    PieceKey keyOf(long pieceId) {
        return PieceKey.of(requireNonNull(state.partition(pieceId)));
    }

    ObjectName nextName() {
        return new ObjectName(1, 0, EPOCH, 5, sequence++);
    }

    /** Puts all that has been written since the last time into one object, and evicts it. */
    void uploadAndEvict() {
        var writer = new ObjectWriter(nextName(), blockBytes);
        batches.forEach((id, all) -> {
            all.subList(uploaded.getOrDefault(id, 0), all.size()).forEach(batch -> writer.add(keyOf(id), batch));
            uploaded.put(id, all.size());
        });
        ObjectWriter.Written written = writer.finish();
        await(written.object().upload(bucket));
        apply(TierEntry.Tiered.of(written.extents()));
        apply(new Payload.Evictions(written.extents().stream()
                .map(each -> new Payload.Eviction(
                        each.piece().pieceId(),
                        each.span().endOffset(),
                        each.span().bytesAfter()))
                .toList()));
    }

    TierMap map() {
        return state.machine(Tiers.TYPE).map();
    }

    /** Adds a run with the recent uploads. */
    void writeRun(int fanOut) {
        replaceRuns(
                map().runs().size(),
                map().recent().stream().flatMap(List::stream).sorted(Extent.ORDER),
                fanOut);
    }

    void replaceRuns(int kept, Stream<Extent> extents, int fanOut) {
        var writer = new MapRunWriter(nextName(), fanOut);
        extents.forEachOrdered(writer::add);
        Envelope.Sealed sealed = writer.finish();
        await(sealed.upload(bucket));
        var run = new Run(sealed.name(), sealed.root().position(), sealed.root().length(), 0, 0, Long.MAX_VALUE);
        apply(new TierEntry.MapChanged(
                map().version(),
                kept,
                map().recent().size(),
                List.of(run),
                0,
                0,
                state.machine(Tiers.TYPE).marks(),
                List.of()));
    }

    CompletableFuture<List<CommittedBatch>> read(String tenant, long pieceId, long offset, int maxBytes) {
        return reader.read(tenant, this, pieceId, offset, maxBytes);
    }

    void runEngine() {
        while (!engine.isEmpty()) {
            engine.remove().run();
        }
    }

    void answerRound() {
        List<Runnable> round = List.copyOf(inTransit);
        inTransit.clear();
        round.forEach(Runnable::run);
        runEngine();
    }

    /** Returns how many rounds that took. */
    int runUntilDone(CompletableFuture<?> future) {
        int rounds = 0;
        for (runEngine(); !future.isDone(); rounds++) {
            assertThat(inTransit).as("requests under way").isNotEmpty();
            answerRound();
        }
        return rounds;
    }

    <T> T await(CompletableFuture<T> future) {
        runUntilDone(future);
        return future.join();
    }

    @Override
    public JournalState state() {
        return state;
    }

    @Override
    public long localStart(long pieceId) {
        return state.localStart(pieceId);
    }

    @Override
    public List<CommittedBatch> read(OffsetRange range, int maxBytes) {
        throw new AssertionError("the reader of the bucket must not block on the disk");
    }

    @Override
    public void scan(List<Wanted> wanted, ByteBuffer scratch, Visitor visitor) {
        throw new AssertionError("the reader of the bucket must not block on the disk");
    }

    @Override
    public BatchInfo firstBatchAfter(long partitionId, long offset, long timeMillis, long bytesBefore) {
        throw new AssertionError("the reader of the bucket must not block on the disk");
    }

    @Override
    public List<Payload.Trim> earlyTrims() {
        return List.of();
    }

    @Override
    public List<Payload.Eviction> earlyEvictions() {
        return List.of();
    }

    @Override
    public Entry entry(long position) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long end() {
        return state.position();
    }
}
