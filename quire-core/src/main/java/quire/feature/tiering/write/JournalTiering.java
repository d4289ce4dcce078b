package quire.feature.tiering.write;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.model.JournalMessage;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.metadata.Member;
import quire.partition.JournalState;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;

/** Tiering in one replica. Every replica knows what waits for its upload, and the leader acts on it. */
final class JournalTiering implements JournalPart {
    private static final int ASK_EVERY_TICKS = Ticks.ofMillis(500);

    private record Jobs(
            LeaderTerm term,
            Uploader uploader,
            Prover prover,
            Evictor evictor,
            MapUpkeep upkeep,
            Sampler sampler,
            BucketDamage damage) {}

    private final UploadService service;
    private final JournalContext journal;
    private final UploadBacklog backlog;
    private @Nullable Jobs jobs;
    private int ticksUntilAsking;

    JournalTiering(UploadService service, JournalContext journal) {
        this.service = service;
        this.journal = journal;
        this.backlog = new UploadBacklog(
                journal.replica(), new RetentionClasses(service.node.cluster().catalog(), service.bucket.settings()));
    }

    long untieredSinceMillis(long pieceId) {
        return backlog.untieredSinceMillis(pieceId);
    }

    CompletableFuture<Void> whenProven() {
        if (journal.replica().state().machine(Tiers.TYPE).proofs().unproven().isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        return jobs == null
                ? WatchedFuture.failedFuture(
                        new CancellationException("this node doesn't lead journal " + journal.id()))
                : jobs.prover.whenAllAreRead();
    }

    void reconsiderTopics() {
        backlog.reconsiderTopics();
    }

    @Override
    public void onApplied(Entry entry) {
        backlog.onApplied(entry);
        if (jobs != null) {
            jobs.term.onApplied(entry);
            if (entry.payload() instanceof TierEntry.Tiered tiered) {
                jobs.evictor.onTiered(tiered.extents());
            }
        }
    }

    @Override
    public void onStateReplaced() {
        backlog.rebuild();
    }

    @Override
    public void onLeadershipEnded() {
        if (jobs instanceof Jobs ended) {
            jobs = null;
            ended.term.end();
            backlog.putBack();
        }
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (jobs != null
                && message instanceof EvictionMessage request
                && journal.row().replicas().contains(from.node())) {
            jobs.evictor.receive(request);
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        backlog.tick();
        if (log == null) {
            askForEviction();
        } else if (jobs != null) {
            lead(jobs);
        } else if (log.isOpen()) {
            var term = new LeaderTerm(service, journal, log);
            var damage = new BucketDamage(journal.id());
            jobs = new Jobs(
                    term,
                    new Uploader(term, backlog),
                    new Prover(term, damage),
                    new Evictor(term, damage),
                    new MapUpkeep(term, damage),
                    new Sampler(term, damage),
                    damage);
        }
    }

    private void lead(Jobs led) {
        led.term.tick();
        if (service.node.isShortOfSpace()) {
            led.evictor.receive(new EvictionMessage.ShortOfSpace(journal.id()));
        }
        if (service.bucket.mayWrite()) {
            led.uploader.tick(led.evictor.isSpaceShort());
            led.prover.tick();
            led.sampler.tick();
            led.upkeep.tick(led.evictor.isRunning());
        }
        // A new map is made to fit the local starts, so they must stand still meanwhile.
        if (!led.upkeep.isRebuilding()) {
            led.evictor.tick();
        }
    }

    private void askForEviction() {
        ticksUntilAsking = Math.max(0, ticksUntilAsking - 1);
        if (ticksUntilAsking > 0 || !journal.row().hasLeader()) {
            return;
        }
        if (service.node.isShortOfSpace()) {
            ask(new EvictionMessage.ShortOfSpace(journal.id()));
        }
        if (!journal.row().inSync().contains(journal.self())) {
            JournalState state = journal.replica().state();
            ask(new EvictionMessage.Behind(
                    journal.id(), state.position(), state.machine(Tiers.TYPE).uploadedBytes()));
        }
    }

    private void ask(EvictionMessage request) {
        ticksUntilAsking = ASK_EVERY_TICKS;
        service.node.network().send(journal.row().leader(), request);
    }

    Optional<UploadService.Progress> progress() {
        if (jobs == null) {
            return Optional.empty();
        }
        Tiers tiers = jobs.term.tiers();
        long now = journal.nowMillis();
        List<Span> unproven = tiers.proofs().unprovenExtents().map(Extent::span).toList();
        long oldestMillis = unproven.stream()
                .mapToLong(Span::firstMillis)
                .reduce(Math.min(backlog.oldestMillis(), jobs.uploader.oldestMillis()), Math::min);
        return Optional.of(new UploadService.Progress(
                journal.id(),
                backlog.waitingBytes()
                        + jobs.uploader.bytesInFlight()
                        + unproven.stream().mapToLong(Span::sizeBytes).sum(),
                now - Math.min(now, oldestMillis),
                tiers.storedBytes(),
                tiers.liveBytes(),
                tiers.retirements().end() - tiers.retirements().deletedEnd()));
    }

    List<String> warnings() {
        return jobs == null ? List.of() : jobs.damage.warnings();
    }
}
