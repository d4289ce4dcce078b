package quire.feature.tiering.read;

import static quire.model.WatchedFuture.failedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quire.model.Ticks;
import quire.model.entry.CommittedBatch;

/** Keeps each consumer's {@link ReadStream} between its reads. A consumer is known by where its last read ended. */
final class ReadStreams {
    private static final int MAX_STREAMS = 4096;
    static final int IDLE_TICKS = 10 * Ticks.PER_SECOND;

    private record Position(TieredPiece piece, long offset) {}

    private record Resting(ReadStream stream, long sinceTick) {}

    private final ReadStream.Supplies supplies;

    /** Least recently used first. One that is being read is not here. */
    private final LinkedHashMap<Position, Resting> resting = new LinkedHashMap<>();

    private long tick;
    private int waitingReaders;

    ReadStreams(ReadStream.Supplies supplies) {
        this.supplies = supplies;
    }

    /** @param isWanted false once nobody waits. The batches then stay for the next read at this offset, and there are none now. */
    CompletableFuture<List<CommittedBatch>> read(
            TieredPiece piece, long offset, int maxBytes, BooleanSupplier isWanted) {
        Resting earlier = resting.remove(new Position(piece, offset));
        ReadStream stream = earlier == null ? new ReadStream(piece, offset, supplies) : earlier.stream();
        return stream.prepare(maxBytes, ++waitingReaders)
                .whenComplete((_, _) -> waitingReaders--)
                .thenApply(_ -> {
                    List<CommittedBatch> batches = isWanted.getAsBoolean() ? stream.take(maxBytes) : List.of();
                    rest(piece, stream);
                    return batches;
                })
                .exceptionallyCompose(failure -> {
                    stream.close();
                    // What was read ahead may have failed long ago.
                    return earlier == null ? failedFuture(failure) : read(piece, offset, maxBytes, isWanted);
                });
    }

    private void rest(TieredPiece piece, ReadStream stream) {
        if (!stream.isWorthKeeping()
                || resting.putIfAbsent(new Position(piece, stream.offset()), new Resting(stream, tick)) != null) {
            stream.close();
            return;
        }
        stream.readAhead(waitingReaders);
        if (resting.size() > MAX_STREAMS) {
            resting.pollFirstEntry().getValue().stream().close();
        }
    }

    void tick() {
        tick++;
        while (!resting.isEmpty() && tick - resting.firstEntry().getValue().sinceTick() >= IDLE_TICKS) {
            resting.pollFirstEntry().getValue().stream().close();
        }
    }
}
