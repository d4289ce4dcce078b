package quire.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.broker.Broker;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.broker.ReadableJournal;
import quire.model.OffsetGaps;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.spi.LeadershipWait;
import quire.storage.Replica;

/** Asks one node about one partition, as the front end would by that node's own route, and checks what it answers. A follower is only read. */
record LeaderQueries(SimulatedPartition partition, SimulatedNode node, Route route, ReadableJournal led) {
    long startOffset() {
        return led.startOffset(route.pieceId());
    }

    long nextOffset() {
        return led.nextOffset(route.pieceId());
    }

    long stableOffset() {
        long stable = led.stableOffset(route.pieceId());
        history().transactions.checkStableOffset(node, stable);
        return stable;
    }

    OffsetGaps gaps() {
        return led.gaps(route.pieceId());
    }

    int epoch() {
        return route.clientEpoch(led.epoch());
    }

    CompletableFuture<List<String>> read(long offset, int maxBytes) {
        return readBatches(offset, maxBytes)
                .thenApply(batches -> batches.stream().map(Attempt::textIn).toList());
    }

    CompletableFuture<List<byte[]>> readBatches(long offset, int maxBytes) {
        boolean badDisk = node.hasBadDisk();
        long end = nextOffset();
        OffsetGaps gaps = gaps();
        ByteBuffer fresh = led.readFresh(route.pieceId(), offset, maxBytes, ByteBuffer::allocate);
        CompletableFuture<List<byte[]>> read = fresh != null
                ? CompletableFuture.completedFuture(split(fresh))
                : led.read(partition.topic(), route, offset, maxBytes)
                        .thenApply(batches -> batches.stream()
                                .map(CommittedBatch::bytes)
                                .map(BatchBytes::array)
                                .toList());
        long began = world().now();
        return read.whenComplete((batches, failure) -> {
            if (failure == null) {
                partition.cluster.invariants.offsets.checkRead(
                        partition,
                        offset,
                        led.cleanedEnd(route.pieceId()) > offset ? withPresentGaps(gaps) : gaps,
                        batches);
                partition.cluster.afterLoss.checkRead(partition, batches);
            }
            if (!partition.keepsPromises()) {
                return;
            }
            if (failure == null) {
                history().checkRead(node, offset, batches);
            }
            // Another journal may be out of reach, but must never be taken for empty.
            boolean isElsewhere = offset < partition.pieces.firstOffsetOf(route.piece());
            boolean isRetained = offset >= history().startOffset() && offset < end && !partition.isDeleted();
            boolean isDue = isRetained && (isElsewhere || stillLeads());
            world().reachIf(
                            isElsewhere && isRetained,
                            failure == null ? Situation.EARLIER_PIECE_READ : Situation.EARLIER_PIECE_OUT_OF_REACH);
            boolean wasCleanedElsewhere =
                    !led.serves(route) && offset < history().cleaning.cleanedEnd();
            boolean mayFail = isElsewhere
                    || wasCleanedElsewhere
                    || badDisk
                    || node.hasBadDisk()
                    || (!isLocal(offset)
                            && partition.cluster.bucketWatch().explains(failure, node, route.journal(), began));
            if (isDue && (failure == null ? batches.isEmpty() : !mayFail)) {
                throw world().violation("%s can't read offset %d of %s: %s", node, offset, partition, failure);
            }
        });
    }

    /**
     * Notes that a fetch has arrived. What it returns reads, and then shows as the front end does that the node has led since. The
     * result is empty if it can't. Whatever is served must still have been retained on arrival.
     */
    Supplier<CompletableFuture<Optional<List<String>>>> fetch(long offset, int maxBytes) {
        Broker broker = node.broker();
        long arrival = broker.barrier().moment();
        long startBefore = history().startOffset();
        return () -> {
            // The front end looks the route up afresh for each read.
            if (!stillLeads() || !led.serves(route) || !partition.routeAt(node).equals(route)) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            long start = startOffset();
            return read(offset, maxBytes)
                    .thenCompose(texts -> hasLedSince(broker, arrival).thenApply(leads -> {
                        boolean isStale = start < startBefore || (!texts.isEmpty() && offset < startBefore);
                        if (leads && isStale && partition.keepsPromises() && !partition.isDeleted()) {
                            throw world().violation(
                                            "%s served offset %d of %s as starting at %d, though it started at %d",
                                            node, offset, partition, start, startBefore);
                        }
                        world().reachIf(isStale, Situation.FETCH_OF_WHAT_A_SUCCESSOR_DELETED);
                        return leads ? Optional.of(texts) : Optional.empty();
                    }));
        };
    }

    /** As the front end does at a follower. Empty if that sends the consumer to the leader. */
    CompletableFuture<Optional<List<String>>> fetchAsFollower(long offset, int maxBytes) {
        long arrival = node.broker().barrier().moment();
        long startBefore = history().startOffset();
        long nextBefore = history().nextOffset();
        boolean wasBehind = startOffset() < startBefore || nextOffset() < nextBefore;
        return led.confirm()
                .thenComposeAsync(
                        _ -> {
                            if (!stillLeads()
                                    || !led.hasLedSince(arrival)
                                    || !led.serves(route)
                                    || !partition.routeAt(node).equals(route)) {
                                world().reachIf(wasBehind, Situation.STALE_FOLLOWER_REFUSES_A_FETCH);
                                return CompletableFuture.completedFuture(Optional.empty());
                            }
                            world().reachIf(wasBehind, Situation.FOLLOWER_CATCHES_UP_FOR_A_FETCH);
                            long start = startOffset();
                            long next = nextOffset();
                            boolean isWrong = start < startBefore
                                    || next < nextBefore
                                    || start > history().startOffset()
                                    || next > history().nextOffset();
                            if (isWrong && isAnswerable()) {
                                throw world().violation(
                                                "%s, a follower, said that %s has %d..%d, though it had %d..%d",
                                                node, partition, start, next, startBefore, nextBefore);
                            }
                            return offset < start || offset >= next
                                    ? CompletableFuture.completedFuture(
                                            offset == next ? Optional.of(List.of()) : Optional.empty())
                                    : read(offset, maxBytes).thenApply(Optional::of);
                        },
                        new SimulatedLoop(world()));
    }

    private CompletableFuture<Boolean> hasLedSince(Broker broker, long moment) {
        LeadershipWait wait = broker.barrier().leadershipSince(moment, new SimulatedLoop(world()));
        wait.require(route.journal(), led);
        return wait.await().thenApply(_ -> !wait.isInDoubt(route.journal(), led));
    }

    /** A cleaning may have widened a gap while a read was under way. */
    private OffsetGaps withPresentGaps(OffsetGaps before) {
        OffsetGaps both = before;
        for (OffsetGaps.Gap gap : gaps().all()) {
            both = both.with(gap.from(), gap.to());
        }
        return both;
    }

    static List<byte[]> split(ByteBuffer buffer) {
        List<byte[]> batches = new ArrayList<>();
        while (buffer.hasRemaining()) {
            batches.add(new byte[12 + buffer.getInt(buffer.position() + 8)]);
            buffer.get(batches.getLast());
        }
        return batches;
    }

    CompletableFuture<OptionalLong> latestOffset() {
        long startBefore = history().startOffset();
        long nextBefore = history().nextOffset();
        long askedAt = world().now();
        long acknowledgedSinceLoss = partition.cluster.afterLoss.acknowledgedEnd(partition);
        return node.broker().barrier().confirm(route.journal(), led).thenApply(leads -> {
            boolean confirmed =
                    leads && led.serves(route) && partition.routeAt(node).equals(route);
            long start = startOffset();
            long next = nextOffset();
            if (!partition.keepsPromises()) {
                if (confirmed
                        && next < acknowledgedSinceLoss
                        && partition.cluster.afterLoss.covers(askedAt)
                        && !partition.isDeleted()) {
                    throw world().violation(
                                    "%s said that %s ends at %d, before %d",
                                    node, partition, next, acknowledgedSinceLoss);
                }
                return confirmed ? OptionalLong.of(next) : OptionalLong.empty();
            }
            boolean isStale = confirmed && (start < startBefore || next < nextBefore) && !partition.isDeleted();
            // A sealed piece drops what its successor has cleaned, and no client is told its start.
            boolean isAhead = (led.serves(route) && start > history().startOffset())
                    || next > history().nextOffset();
            if (isStale || isAhead) {
                throw world().violation(
                                "%s gave a stale or uncommitted answer: %s has %d..%d, not %d..%d",
                                node, partition, startBefore, nextBefore, start, next);
            }
            int startEpoch = start < next ? history().epochAt(start) : epoch();
            int said = led.startEpoch(route.pieceId());
            // Any epoch up to that of the first survivor is said to end no sooner than the copy starts.
            boolean isRight = start < history().cleaning.cleanedEnd()
                    ? said
                            <= history()
                                    .epochAt(history()
                                            .cleaning
                                            .survivorsFrom(start)
                                            .iterator()
                                            .next()
                                            .offset())
                    : said == startEpoch;
            if (confirmed && !partition.isDeleted() && !isRight) {
                throw world().violation(
                                "%s said that %s starts in epoch %d, not %d", node, partition, said, startEpoch);
            }
            return confirmed ? OptionalLong.of(next) : OptionalLong.empty();
        });
    }

    CompletableFuture<EpochEnd> epochEnd(int epoch) {
        long end = nextOffset();
        long cleanedStart = Math.min(led.startOffset(route.pieceId()), led.cleanedEnd(route.pieceId()));
        return led.findEpochEnd(partition.topic(), route, epoch).thenApply(answer -> {
            if (isAnswerable()) {
                history().checkEpochEnd(node, epoch, answer, end);
                // A consumer at a copy's start may hold too early an epoch, and would take a lower end for truncation.
                boolean isEarly = answer.offset() < cleanedStart;
                boolean isLate = history().cleaning.survivorsFrom(history().startOffset()).stream()
                        .anyMatch(kept ->
                                kept.offset() < answer.offset() && history().epochAt(kept.offset()) > epoch);
                if (isEarly || isLate) {
                    throw world().violation(
                                    "%s said that epoch %d of %s, which is cleaned, has %s",
                                    node, epoch, partition, answer);
                }
            }
            return answer;
        });
    }

    CompletableFuture<Optional<BatchInfo>> findTimestamp(long offset, long timestamp) {
        long end = nextOffset();
        long ceiling = led.timestampCeiling(route.pieceId());
        if (isAnswerable()
                && ceiling < Long.MAX_VALUE
                && history().retainsTimestamp(Math.max(0, ceiling + 1), 0, end)) {
            throw world().violation("%s said that no timestamp of %s is above %d", node, partition, ceiling);
        }
        return led.findTimestamp(partition.topic(), route, offset, timestamp).thenApply(answer -> {
            if (isAnswerable()) {
                history().checkTimestamp(node, offset, timestamp, answer, end);
                // A cleaning may meanwhile have packed later messages into one batch with earlier ones.
                if (answer.filter(batch ->
                                batch.baseOffset() + batch.recordCount() <= end && batch.maxTimestamp() > ceiling)
                        .isPresent()) {
                    throw world().violation(
                                    "%s said that no timestamp of %s before offset %d is above %d: %s",
                                    node, partition, end, ceiling, answer);
                }
            }
            return answer;
        });
    }

    CompletableFuture<Outcome> trim(long offset) {
        history().onTrimRequest(offset);
        partition.cluster.afterLoss.onTrimRequest(partition, offset);
        return ((LedJournal) led).trim(partition.topic(), route, offset).thenApply(outcome -> {
            if (outcome == Outcome.OK
                    && history().startOffset() < offset
                    && partition.keepsPromises()
                    && !partition.isDeleted()) {
                throw world().violation(
                                "%s acknowledged a trim of %s to %d that isn't committed", node, partition, offset);
            }
            return outcome;
        });
    }

    private boolean isAnswerable() {
        return partition.keepsPromises() && !partition.isDeleted() && stillLeads();
    }

    /** The journal, whether or not the partition has left it since. */
    private boolean stillLeads() {
        return node.isRunning()
                && (node.broker().led(route.journal()) == led || node.broker().followed(route.journal()) == led);
    }

    private PartitionHistory history() {
        return partition.history;
    }

    private World world() {
        return partition.cluster.world;
    }

    private boolean isLocal(long offset) {
        return node.process() instanceof NodeProcess process
                && process.store.existing(route.journal()) instanceof Replica replica
                && offset >= replica.localStart(route.pieceId());
    }
}
