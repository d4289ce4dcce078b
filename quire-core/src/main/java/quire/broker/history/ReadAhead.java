package quire.broker.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.model.TenantBudget;
import quire.model.Ticks;
import quire.model.entry.CommittedBatch;
import quire.protocol.HistoryMessage.PieceAnswer;
import quire.protocol.HistoryMessage.PieceBatches;
import quire.protocol.HistoryMessage.PieceRef;
import quire.protocol.HistoryMessage.ReadPiece;

/**
 * Reads pieces, and fetches ahead for a consumer that goes through one. A stock consumer has one fetch in
 * flight, so it would otherwise wait for the disk and the link between the nodes in turn with its own.
 *
 * <p>A consumer is known by where its last read ended. Each read that goes on from there earns it one more stretch ahead,
 * so a single look-up causes none, and a short run little. Whatever goes wrong, an ordinary read follows.
 *
 * <p>Stretches are ranges of bytes, which can be asked for side by side. Those of evicted messages come back empty, so such a
 * consumer's are asked for by offset, each as soon as the last has come.
 *
 * <p>A tenant's quota sees only what its consumers are given, so what is thrown away is held to a multiple of that.
 */
final class ReadAhead {
    /** The most that one answer holds, but for a larger batch. Sending it holds up the engine for under a millisecond. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private static final int MIN_STRETCH_BYTES = 64 << 10;
    private static final int MAX_STRETCHES = 6;
    private static final int AHEAD_PER_BYTE_GIVEN = 2;
    private static final int MAX_BYTES = 32 << 20;
    private static final int MAX_CONSUMERS = 4096;

    /** A consumer that is slower than this gains nothing. */
    private static final int IDLE_TICKS = Ticks.PER_SECOND;

    record Request(String tenant, PieceRef piece, long offset, int maxBytes, boolean isUrgent) {}

    private record Position(PieceRef piece, long offset) {}

    private record Stretch(int bytes, CompletableFuture<PieceAnswer> answer) {}

    /** What lies ahead of one consumer: batches that have come, and then stretches that have been asked for. */
    private static final class Stream {
        final String tenant;
        final ArrayDeque<CommittedBatch> ready = new ArrayDeque<>();
        final ArrayDeque<Stretch> coming = new ArrayDeque<>();
        long nextByte;

        /** The end of the batches that have come. */
        long nextOffset;

        boolean goesByOffset;
        boolean wasLastStretchEmpty;
        int depth;
        int heldBytes;
        long usedAtTick;

        /** The most that it may hold: earned by what it is given, and lost with what is thrown away. */
        long allowedBytes;

        Stream(String tenant) {
            this.tenant = tenant;
        }
    }

    private final PieceClient client;
    private final Executor engine;

    /** Least recently used first. One that is being read is not here. */
    private final LinkedHashMap<Position, Stream> streams = new LinkedHashMap<>();

    private final TenantBudget budget = new TenantBudget(MAX_BYTES);
    private long tick;

    ReadAhead(PieceClient client, Executor engine) {
        this.client = client;
        this.engine = engine;
    }

    void read(Request request, CompletableFuture<List<CommittedBatch>> result) {
        Stream stream = streams.remove(new Position(request.piece, request.offset));
        if (stream == null) {
            readDirectly(request, new Stream(request.tenant), result);
        } else {
            stream.depth = Math.min(stream.depth + 1, MAX_STRETCHES);
            askAhead(stream, request, request.offset);
            serve(stream, request, result);
        }
    }

    /** @param stream holds nothing */
    private void readDirectly(Request request, Stream stream, CompletableFuture<List<CommittedBatch>> result) {
        CompletableFuture<PieceAnswer> asked =
                ask(request, request.offset, ReadPiece.AT_OFFSET, Math.min(request.maxBytes, MAX_READ_BYTES));
        result.exceptionallyAsync(
                _ -> {
                    asked.cancel(false);
                    return List.of();
                },
                engine);
        asked.whenComplete((answer, failure) -> {
            if (answer instanceof PieceBatches read) {
                List<CommittedBatch> batches = read.batches();
                stream.nextOffset = batches.getLast().endOffset();
                stream.nextByte = batches.getLast().bytesBefore()
                        + batches.getLast().bytes().length();
                stream.allowedBytes += AHEAD_PER_BYTE_GIVEN * sizeOf(batches);
                keep(stream, request.piece, stream.nextOffset);
                result.complete(batches);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private CompletableFuture<PieceAnswer> ask(Request request, long offset, long fromByte, int bytes) {
        return client.ask(
                id -> new ReadPiece(id, request.tenant, request.piece, offset, fromByte, bytes, request.isUrgent));
    }

    private void askAhead(Stream stream, Request request, long offset) {
        int bytes = Math.clamp(request.maxBytes, MIN_STRETCH_BYTES, MAX_READ_BYTES);
        while (stream.heldBytes < stream.depth * bytes
                && stream.heldBytes + bytes <= stream.allowedBytes
                && budget.hasRoom(stream.tenant, bytes)) {
            if (stream.goesByOffset) {
                askAheadByOffset(stream, request, bytes);
                return;
            }
            stream.coming.add(new Stretch(bytes, ask(request, offset, stream.nextByte, bytes)));
            stream.nextByte += bytes;
            hold(stream, bytes);
        }
    }

    private void askAheadByOffset(Stream stream, Request request, int bytes) {
        if (stream.coming.isEmpty() && stream.nextOffset < request.piece.endOffset()) {
            CompletableFuture<PieceAnswer> answer = ask(request, stream.nextOffset, ReadPiece.AT_OFFSET, bytes);
            stream.coming.add(new Stretch(bytes, answer));
            hold(stream, bytes);
            answer.thenRun(() -> {
                receive(stream);
                askAhead(stream, request, stream.nextOffset);
            });
        }
    }

    private void serve(Stream stream, Request request, CompletableFuture<List<CommittedBatch>> result) {
        List<CommittedBatch> batches = take(stream, request);
        if (!batches.isEmpty()) {
            long end = batches.getLast().endOffset();
            stream.allowedBytes += AHEAD_PER_BYTE_GIVEN * sizeOf(batches);
            if (end < request.piece.endOffset()) {
                askAhead(stream, request, end);
            }
            keep(stream, request.piece, end);
            result.complete(batches);
        } else if (stream.coming.peek() instanceof Stretch next && !next.answer.isDone()) {
            next.answer.whenComplete((_, _) -> serve(stream, request, result));
        } else {
            discard(stream);
            if (!result.isDone()) {
                Stream successor = new Stream(request.tenant);
                successor.allowedBytes = stream.allowedBytes;
                successor.goesByOffset = stream.goesByOffset || stream.wasLastStretchEmpty;
                readDirectly(request, successor, result);
            }
        }
    }

    /** Only the offsets are trusted: a stretch may have stopped short at damage, or have come from another replica. */
    private List<CommittedBatch> take(Stream stream, Request request) {
        List<CommittedBatch> batches = new ArrayList<>();
        long offset = request.offset;
        long bytes = 0;
        receive(stream);
        while (!stream.ready.isEmpty() && stream.ready.element().bytes().baseOffset() == offset) {
            int size = stream.ready.element().bytes().length();
            if (bytes + size > request.maxBytes && bytes > 0) {
                return batches;
            }
            batches.add(stream.ready.remove());
            hold(stream, -size);
            bytes += size;
            offset = batches.getLast().endOffset();
        }
        if (!stream.ready.isEmpty()) {
            discard(stream);
        }
        return batches;
    }

    private void receive(Stream stream) {
        while (stream.coming.peek() instanceof Stretch next
                && next.answer.state() == CompletableFuture.State.SUCCESS
                && next.answer.resultNow() instanceof PieceBatches read) {
            List<CommittedBatch> batches = read.batches();
            stream.coming.remove();
            stream.ready.addAll(batches);
            hold(stream, (int) sizeOf(batches) - next.bytes);
            stream.wasLastStretchEmpty = batches.isEmpty();
            if (!batches.isEmpty()) {
                stream.nextOffset = batches.getLast().endOffset();
            }
        }
    }

    private static long sizeOf(List<CommittedBatch> batches) {
        return batches.stream().mapToLong(batch -> batch.bytes().length()).sum();
    }

    private void keep(Stream stream, PieceRef piece, long offset) {
        stream.usedAtTick = tick;
        if (offset >= piece.endOffset() || streams.putIfAbsent(new Position(piece, offset), stream) != null) {
            discard(stream);
        } else if (streams.size() > MAX_CONSUMERS) {
            discard(streams.pollFirstEntry().getValue());
        }
    }

    private void discard(Stream stream) {
        stream.coming.forEach(stretch -> stretch.answer.cancel(false));
        stream.coming.clear();
        stream.ready.clear();
        stream.depth = 0;
        stream.allowedBytes -= stream.heldBytes;
        hold(stream, -stream.heldBytes);
    }

    private void hold(Stream stream, int bytes) {
        stream.heldBytes += bytes;
        budget.hold(stream.tenant, bytes);
    }

    void tick() {
        tick++;
        while (!streams.isEmpty() && streams.firstEntry().getValue().usedAtTick + IDLE_TICKS < tick) {
            discard(streams.pollFirstEntry().getValue());
        }
    }
}
