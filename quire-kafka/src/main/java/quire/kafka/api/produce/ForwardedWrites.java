package quire.kafka.api.produce;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.broker.Broker;
import quire.broker.RetryContext;
import quire.kafka.api.produce.WriteForwarder.Write;
import quire.model.RetryStyle;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Topic;

/** Appends what other nodes' {@link WriteForwarder}s bring, and knows which may have more on its way. Any thread may call it. */
final class ForwardedWrites {
    /** Longer than a forwarder's round can last. */
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final RetryContext FORWARDED =
            new RetryContext(Broker.NO_EPOCH, RetryStyle.SAME_BYTES, 30_000, null, false);

    private record Source(int node, long topic) {}

    private final Broker broker;

    /** The oldest first. */
    private final SequencedMap<Source, Long> heardNanos = new LinkedHashMap<>();

    private volatile boolean isAnyRecent;

    ForwardedWrites(Broker broker) {
        this.broker = broker;
    }

    /** Tells of each write whether it has had its chance here. */
    CompletableFuture<byte[]> answer(ByteReader question) {
        int from = question.int32();
        List<CompletableFuture<Boolean>> delivered = question.list(Write::read).stream()
                .map(write -> deliver(from, write))
                .toList();
        return WatchedFuture.allOf(delivered.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    var out = new ByteWriter();
                    delivered.forEach(one -> out.bool(one.join()));
                    return out.toArray();
                });
    }

    private CompletableFuture<Boolean> deliver(int from, Write write) {
        if (!(broker.cluster().catalog().topic(write.topic()) instanceof Topic topic)) {
            return completedFuture(false);
        }
        note(new Source(from, write.topic()));
        var delivered = new WatchedFuture<Boolean>();
        broker.produce(
                topic,
                write.partition(),
                write.batch(),
                FORWARDED,
                result -> delivered.complete(!WriteForwarder.wasTurnedAway(write.batch(), result)));
        return delivered;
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
        heardNanos.putLast(source, System.nanoTime());
        forgetOld();
    }

    private void forgetOld() {
        while (!heardNanos.isEmpty()
                && System.nanoTime() - heardNanos.firstEntry().getValue() > RECENT_NANOS) {
            heardNanos.pollFirstEntry();
        }
        isAnyRecent = !heardNanos.isEmpty();
    }
}
