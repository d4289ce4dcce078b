package quire.kafka.api.produce.unsequenced;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.kafka.FrontEndClock;
import quire.kafka.net.RequestBacklog;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;

/** The connections here whose clients would meet a {@link RetryGate} at a new leader. It answers {@link OldLeaders}. */
final class GatedWriters {
    /** Each is under {@link OldLeaders#ANY_TOPIC} too. */
    private final Map<Long, Set<RequestBacklog>> byTopic = new HashMap<>();

    private final FrontEndClock clock;

    GatedWriters(FrontEndClock clock) {
        this.clock = clock;
    }

    synchronized void add(long topic, RequestBacklog writer) {
        byTopic.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(writer);
    }

    synchronized void remove(long topic, RequestBacklog writer) {
        byTopic.computeIfPresent(topic, (_, writers) -> writers.remove(writer) && writers.isEmpty() ? null : writers);
    }

    private synchronized List<RequestBacklog> of(long topic) {
        return List.copyOf(byTopic.getOrDefault(topic, Set.of()));
    }

    CompletableFuture<byte[]> answer(ByteReader question) {
        return whenAnswered(question.int64(), OldLeaders.DEMOTED_MILLIS);
    }

    /** Fails at the limit. */
    CompletableFuture<byte[]> whenAnswered(long topic, long limitMillis) {
        var answer = clock.orTimeout(new WatchedFuture<byte[]>(), limitMillis, TimeUnit.MILLISECONDS);
        // There may be too many to visit on the engine's thread.
        var _ = WatchedFuture.supplyAsync(
                        () -> of(topic).stream()
                                .map(writer -> writer.whenAnswered(answer::isDone))
                                .toArray(CompletableFuture<?>[]::new),
                        clock.spareThreads())
                .thenCompose(WatchedFuture::allOf)
                .thenRun(() -> answer.complete(new byte[0]));
        return answer;
    }
}
