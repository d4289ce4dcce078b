package quire.kafka.api.produce.unsequenced;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.kafka.FrontEndClock;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;

/** Appends what other nodes' {@link WriteForwarder}s bring, and knows which may have more on its way. Any thread may call it. */
final class ForwardedWrites {
    /** Of the questions between front ends. */
    static final int KIND = 5;

    /** In place of a write's offset. It may have been stored. */
    static final long FAILED = -1;

    /** The same, but it certainly wasn't, since this node doesn't lead its partition. */
    static final long DECLINED = -2;

    /** Longer than a forwarder's round can last. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(WriteForwarder.LONGEST_ROUND_MILLIS + 1000);

    /** @param fingerprint by which its retry would be known, or {@link RetryStyle#NO_FINGERPRINT} */
    record Write(long topic, int partition, BatchBytes batch, long fingerprint, boolean wantsAnswer) {
        void write(ByteWriter out) {
            out.int64(topic)
                    .int32(partition)
                    .bytes(batch.array())
                    .int64(fingerprint)
                    .bool(wantsAnswer);
        }

        static Write read(ByteReader in) {
            return new Write(in.int64(), in.int32(), new BatchBytes(in.bytes()), in.int64(), in.bool());
        }

        /** One that was given an offset may yet be committed by the next leader. */
        boolean wasTurnedAway(AppendResult result) {
            return result.outcome() == Outcome.NOT_LEADER && (batch.baseOffset() < 0 || result.isDiscarded());
        }
    }

    private record Source(int node, long topic) {}

    final WriteReceipts receipts;

    private final Broker broker;
    private final FrontEndClock clock;

    /** The oldest first. */
    private final SequencedMap<Source, Long> heardNanos = new LinkedHashMap<>();

    private volatile boolean isAnyRecent;

    ForwardedWrites(Broker broker, FrontEndClock clock) {
        this.broker = broker;
        this.clock = clock;
        receipts = new WriteReceipts(clock::nanos);
    }

    /** @param sendsClientOn whether the asker will refuse those that have fingerprints, though they are stored */
    static byte[] question(int from, boolean sendsClientOn, int timeoutMillis, List<Write> writes) {
        return new ByteWriter()
                .int32(KIND)
                .int32(from)
                .bool(sendsClientOn)
                .int32(timeoutMillis)
                .list(writes, Write::write)
                .toArray();
    }

    /** Tells each write's offset. */
    CompletableFuture<byte[]> answer(ByteReader question) {
        int from = question.int32();
        boolean sendsClientOn = question.bool();
        int timeoutMillis = question.int32();
        var connection = new ProducerConnection(clock.nanos(), () -> false);
        connection.keepOrder();
        List<CompletableFuture<Long>> offsets = question.list(Write::read).stream()
                .map(write -> deliver(
                        from,
                        write,
                        new RetryContext(
                                Broker.NO_EPOCH, RetryStyle.SAME_BYTES, timeoutMillis, connection, write.wantsAnswer()),
                        sendsClientOn))
                .toList();
        return WatchedFuture.allOf(offsets.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> {
            var out = new ByteWriter();
            offsets.forEach(offset -> out.int64(offset.join()));
            return out.toArray();
        });
    }

    private CompletableFuture<Long> deliver(int from, Write write, RetryContext retry, boolean sendsClientOn) {
        if (!(broker.cluster().catalog().topic(write.topic()) instanceof Topic topic)) {
            return completedFuture(DECLINED);
        }
        note(new Source(from, write.topic()));
        long partitionId = topic.partitionId(write.partition());
        OptionalLong stored = receipts.take(partitionId, write.fingerprint());
        return (stored.isPresent() ? completedFuture(stored.getAsLong()) : append(topic, write, retry))
                .thenApply(offset -> {
                    if (sendsClientOn && offset >= 0 && write.fingerprint() != RetryStyle.NO_FINGERPRINT) {
                        receipts.add(partitionId, write.fingerprint(), offset);
                    }
                    return offset;
                });
    }

    private CompletableFuture<Long> append(Topic topic, Write write, RetryContext retry) {
        var offset = new WatchedFuture<Long>();
        write.batch().stamp(-1, -1);
        broker.produce(
                topic,
                write.partition(),
                write.batch(),
                retry,
                result -> offset.complete(
                        result.outcome() == Outcome.OK
                                ? result.baseOffset()
                                : write.wasTurnedAway(result) ? DECLINED : FAILED));
        return offset;
    }

    /** The nodes that have lately forwarded writes to the topic. */
    List<Integer> forwardersOf(long topic) {
        return isAnyRecent ? recentForwardersOf(topic) : List.of();
    }

    private synchronized List<Integer> recentForwardersOf(long topic) {
        forgetOld();
        return broker.cluster().topology().nodes().keySet().stream()
                .filter(node -> heardNanos.containsKey(new Source(node, topic)))
                .toList();
    }

    private synchronized void note(Source source) {
        heardNanos.putLast(source, clock.nanos());
        forgetOld();
    }

    private void forgetOld() {
        while (!heardNanos.isEmpty() && clock.nanos() - heardNanos.firstEntry().getValue() > RECENT_NANOS) {
            heardNanos.pollFirstEntry();
        }
        isAnyRecent = !heardNanos.isEmpty();
    }
}
