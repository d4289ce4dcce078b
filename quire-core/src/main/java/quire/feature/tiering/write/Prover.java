package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.state.Proofs;
import quire.feature.tiering.state.TierEntry;
import quire.flow.Work;
import quire.model.WatchedFuture;
import quire.spi.BucketException;

/**
 * Reads each of a journal's uploads back whole, once, and commits that it is {@linkplain Proofs proven}. One that fails is uploaded
 * again by a pass, and holds up no other's proof. It belongs to the engine thread.
 */
final class Prover {
    /** The tries at one object's proof. */
    private final class Proof {
        final List<Extent> directory;
        final ObjectName object;

        /** The latest try. */
        CompletableFuture<Void> read;

        long retryAtMillis = Long.MAX_VALUE;
        int refusals;

        Proof(List<Extent> directory) {
            this.directory = directory;
            this.object = Extent.objectOf(directory);
            this.read = begin();
        }

        void retryIfDue() {
            if (term.journal.nowMillis() >= retryAtMillis
                    && !damage.toUploadAgain().contains(object)) {
                retryAtMillis = Long.MAX_VALUE;
                read = begin();
            }
        }

        private CompletableFuture<Void> begin() {
            int bytes = directory.getLast().place().end();
            CompletableFuture<Void> begun = term.service.proofs.run(
                    () -> term.inTurn(Work.PROOF, bytes).thenCompose(_ -> new ReadBack(term.bucket).object(directory)));
            var _ = begun.thenCompose(_ -> term.commit(new TierEntry.Proven(object)))
                    .exceptionallyComposeAsync(this::onFailed, term.engine);
            return begun;
        }

        private CompletableFuture<Void> onFailed(Throwable failure) {
            term.service.reportIfUnexpected(failure);
            term.requireLeading();
            if (!term.tiers().proofs().awaits(object)) {
                return completedFuture(null);
            }
            if (Failures.isLoss(failure)) {
                damage.onCheckFailed(object);
                restFor(term.times.uploadMillis());
                return completedFuture(null);
            }
            // A refusal says nothing of the object unless the bucket answers other requests.
            return (Failures.cause(failure) instanceof BucketException
                            ? term.bucket.confirmUsable()
                            : failedFuture(failure))
                    .handleAsync(
                            (_, outage) -> {
                                refusals = outage == null ? refusals + 1 : 0;
                                restFor(
                                        damage.onRefused(object, refusals)
                                                ? term.times.uploadMillis()
                                                : term.times.retryMillis());
                                return null;
                            },
                            term.engine);
        }

        private void restFor(long millis) {
            retryAtMillis = term.journal.nowMillis() + millis;
        }
    }

    private final LeaderTerm term;
    private final BucketDamage damage;
    private final Map<ObjectName, Proof> open = new HashMap<>();

    Prover(LeaderTerm term, BucketDamage damage) {
        this.term = term;
        this.damage = damage;
    }

    void tick() {
        Proofs proofs = term.tiers().proofs();
        if (!open.isEmpty()) {
            open.keySet().retainAll(proofs.unprovenObjects().collect(Collectors.toSet()));
        }
        proofs.unproven().forEach(directory -> proofOf(directory).retryIfDue());
    }

    private Proof proofOf(List<Extent> directory) {
        return open.computeIfAbsent(Extent.objectOf(directory), _ -> new Proof(directory));
    }

    /** Completes once all that is unproven just now has been read back, and fails if the latest try at any of it does. */
    CompletableFuture<Void> whenAllAreRead() {
        return WatchedFuture.allOf(term.tiers().proofs().unproven().stream()
                .map(this::proofOf)
                .map(proof -> proof.read.exceptionallyCompose(failure -> failedFuture(new CancellationException(
                        proof.object + " can't be read back: " + Failures.describe(failure)))))
                .toArray(CompletableFuture<?>[]::new));
    }
}
