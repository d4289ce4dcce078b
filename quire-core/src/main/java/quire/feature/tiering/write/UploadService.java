package quire.feature.tiering.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.model.codec.MalformedException;
import quire.model.metadata.Topic;
import quire.spi.BucketException;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Gives each replica its {@link JournalTiering}, and holds what a node's journals share. */
public final class UploadService implements NodeService {
    private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);

    /**
     * Of one journal that this node leads.
     *
     * @param waitingBytes committed, to be tiered, and not yet uploaded and read back
     * @param waitedMillis the age of the oldest of those
     * @param storedBytes in the objects that count
     * @param liveBytes the part of those that is retained
     * @param retiredObjects waiting to be deleted
     */
    public record Progress(
            int journal, long waitingBytes, long waitedMillis, long storedBytes, long liveBytes, long retiredObjects) {}

    final NodeContext node;
    final BucketService bucket;
    final RetentionHistory retentions;
    final Slots uploads;
    final Slots proofs;
    final Slots checks;

    /** Of eviction. They must keep up with the uploads, though each pauses between its GETs, and a round waits for its last. */
    final Slots wholeReads;

    final Slots samples;
    final Slots mapWrites;
    final Slots passes;

    /** Shared, so that no name comes twice even if a journal's leadership does. */
    private final AtomicLong sequence = new AtomicLong();

    private IntToLongFunction keptFrom = _ -> Long.MAX_VALUE;
    private IntToLongFunction expiredKeptFrom = _ -> Long.MAX_VALUE;
    private IntPredicate arePassesHeld = _ -> false;
    private @Nullable Throwable unexpectedFailure;

    UploadService(NodeContext node) {
        this.node = node;
        this.bucket = node.service(BucketService.class);
        this.retentions = new RetentionHistory(node::elapsedNanos);
        int objectsAtOnce = bucket.isSet() ? bucket.settings().uploadsAtOnce() : 0;
        this.uploads = new Slots(objectsAtOnce, node.engine());
        this.proofs = new Slots(objectsAtOnce, node.engine());
        this.checks = new Slots(4, node.engine());
        this.wholeReads = new Slots(Math.min(2 * objectsAtOnce, EvictionRound.MAX_READ_WHOLE), node.engine());
        this.samples = new Slots(1, node.engine());
        this.mapWrites = new Slots(2, node.engine());
        this.passes = new Slots(1, node.engine());
    }

    /** @param position gives for each journal the position from which the objects that it retires must stay, for its backups */
    public void keepRetiredFrom(IntToLongFunction position) {
        keptFrom = position;
    }

    /** @param position the same for those whose messages have all expired, which only the latest backup holds */
    public void keepExpiredFrom(IntToLongFunction position) {
        expiredKeptFrom = position;
    }

    /** @param isHeld tells whether a journal's next backup may need the dead extents in its map */
    public void holdPassesWhile(IntPredicate isHeld) {
        arePassesHeld = isHeld;
    }

    boolean arePassesHeld(int journal) {
        return arePassesHeld.test(journal);
    }

    long keptFrom(int journal) {
        return keptFrom.applyAsLong(journal);
    }

    long expiredKeptFrom(int journal) {
        return expiredKeptFrom.applyAsLong(journal);
    }

    long nextSequence() {
        return sequence.getAndIncrement();
    }

    @Override
    public @Nullable JournalPart createPart(JournalContext journal) {
        return bucket.isSet() ? new JournalTiering(this, journal) : null;
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && after != null && !after.settings().equals(before.settings())) {
            retentions.onTopicChanged(before, after);
            reconsiderTopics();
        }
    }

    @Override
    public void retentionCapChanged(String tenant) {
        retentions.onCapChanged(tenant);
        reconsiderTopics();
    }

    private void reconsiderTopics() {
        node.parts(JournalTiering.class).forEach(JournalTiering::reconsiderTopics);
    }

    /** The bucket's own troubles are reported by the {@link BucketService}. Anything else is a bug, which mustn't stop the node. */
    void reportIfUnexpected(Throwable failure) {
        Throwable cause = Failures.cause(failure);
        if (!(cause instanceof BucketException
                || cause instanceof MalformedException
                || cause instanceof CancellationException
                || cause instanceof MapDamagedException)) {
            LOG.error("A step of tiering failed, and is tried again", cause);
            unexpectedFailure = cause;
        }
    }

    /** The latest since the node started. */
    public @Nullable Throwable unexpectedFailure() {
        return unexpectedFailure;
    }

    /** No batch of the piece that waits for its upload is older than this journal time, which is {@code Long.MAX_VALUE} if none waits. For the engine thread. */
    public long untieredSinceMillis(int journal, long pieceId) {
        return Objects.requireNonNull(node.part(journal, JournalTiering.class)).untieredSinceMillis(pieceId);
    }

    /** Completes once every object that the journal's map names just now has been read back, and fails if one can't be. For the engine thread. */
    public CompletableFuture<Void> whenProven(int journal) {
        return Objects.requireNonNull(node.part(journal, JournalTiering.class)).whenProven();
    }

    /** For the engine thread. */
    public List<Progress> progress() {
        return node.parts(JournalTiering.class).stream()
                .flatMap(part -> part.progress().stream())
                .toList();
    }

    @Override
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        node.parts(JournalTiering.class).forEach(part -> warnings.addAll(part.warnings()));
        if (bucket.isSet() && node.cluster().acceptedLosses().holdsDeletions()) {
            warnings.add(
                    "deletes nothing from the bucket since a loss was accepted; once nothing lost is wanted back from there, run `quire tier resume-deletion`");
        }
        if (unexpectedFailure != null) {
            warnings.add("has met a bug in tiering, of which its log has the details: " + unexpectedFailure);
        }
        return warnings;
    }
}
