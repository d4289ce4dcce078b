package quire.cli.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.ShareConsumer;
import org.jspecify.annotations.Nullable;
import quire.cli.support.MessagePrinter;
import quire.cli.support.StopRequest;

/** Runs a command for one message at a time, and only while that message is known to be locked. */
final class JobRunner {
    /** As long as the longest lock, which may have to pass without a poll. */
    static final Map<String, Object> SETTINGS =
            Map.of("max.poll.interval.ms", (int) Duration.ofHours(12).toMillis());

    private final ShareConsumer<byte[], byte[]> worker;
    private final String command;
    private final boolean json;
    private final boolean mayRenew;
    private final StopRequest stop;
    private volatile @Nullable Job running;

    private record Position(int partition, long offset) {
        static Position of(ConsumerRecord<?, ?> message) {
            return new Position(message.partition(), message.offset());
        }
    }

    private final long startNanos = System.nanoTime();

    /** When the client was last seen to hold no message. It can fetch one more than it was asked for, and keep that while a job runs. */
    private long drainedNanos = startNanos;

    private boolean mayHoldMore;

    /** The renewals that the last {@link #work} made, and a time before they were sent. */
    private final Map<Position, Long> renewing = new HashMap<>();

    /** Those that are confirmed, until their messages come back. Only then does the client know their length. */
    private final Map<Position, Long> renewed = new HashMap<>();

    /** Whether a renewal was refused before its command could start. The group may forbid them, and each try then costs a delivery. */
    private boolean wasRefusedAtFirst;

    JobRunner(ShareConsumer<byte[], byte[]> worker, String command, boolean json, boolean mayRenew, StopRequest stop) {
        this.worker = worker;
        this.command = command;
        this.json = json;
        this.mayRenew = mayRenew;
        this.stop = stop;
        stop.beginWith(this::stopJob);
    }

    boolean isBusy() {
        return running != null;
    }

    /**
     * Polls once, and acknowledges or renews each message. Those that are renewed come back with a later poll.
     *
     * @return how many jobs have ended
     */
    int work(Duration wait) throws IOException, InterruptedException {
        long polledNanos = System.nanoTime();
        ConsumerRecords<byte[], byte[]> messages = worker.poll(mayHoldMore && renewed.isEmpty() ? Duration.ZERO : wait);
        var length = Duration.ofMillis(worker.acquisitionLockTimeoutMs().orElse(1000));
        mayHoldMore = !messages.isEmpty();
        if (messages.isEmpty()) {
            onNothing(polledNanos, length);
        }
        renewing.clear();
        int ended = 0;
        for (ConsumerRecord<byte[], byte[]> message : messages) {
            AcknowledgeType verdict = workOn(message, lockOf(message, length));
            worker.acknowledge(message, verdict);
            if (verdict == AcknowledgeType.RENEW) {
                renewing.put(Position.of(message), System.nanoTime());
            } else {
                ended++;
            }
        }
        return ended;
    }

    /** While a renewed message is yet to come back, the client gives no other. */
    private void onNothing(long polledNanos, Duration length) throws InterruptedException {
        if (renewed.isEmpty()) {
            drainedNanos = polledNanos;
        }
        renewed.values().removeIf(sentNanos -> polledNanos - sentNanos > length.toNanos());
        if (running instanceof Job job && job.lock().untilKill().isNegative() && job.endsWithin(Duration.ZERO)) {
            running = null;
        }
    }

    /** A poll that found nothing may have left a fetch under way. That is taken to be recent only where no renewal can settle the doubt. */
    private Lock lockOf(ConsumerRecord<byte[], byte[]> message, Duration length) {
        if (renewed.remove(Position.of(message)) instanceof Long sentNanos) {
            if (running instanceof Job job && job.isFor(message)) {
                job.onRenewed(sentNanos, length);
            }
            return new Lock(sentNanos, length);
        }
        var known = new Lock(drainedNanos - Math.min(drainedNanos - startNanos, slowestFetchNanos()), length);
        wasRefusedAtFirst &= known.untilRenewal().isNegative();
        return mayRenew && !wasRefusedAtFirst ? known : new Lock(drainedNanos, length);
    }

    /** From its sending to its answer, in the last half minute or more. {@code Long.MAX_VALUE} if the client doesn't tell. */
    private long slowestFetchNanos() {
        return worker.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("fetch-latency-max"))
                .mapToLong(metric -> metric.metricValue() instanceof Double millis && !millis.isNaN()
                        ? TimeUnit.MILLISECONDS.toNanos(millis.longValue() + 1)
                        : Long.MAX_VALUE)
                .max()
                .orElse(Long.MAX_VALUE);
    }

    private AcknowledgeType workOn(ConsumerRecord<byte[], byte[]> message, Lock lock)
            throws IOException, InterruptedException {
        Job job = running;
        if (job == null) {
            if (mayRenew && !wasRefusedAtFirst && lock.untilRenewal().isNegative() && !stop.hasCome()) {
                return AcknowledgeType.RENEW;
            }
            if (lock.untilStop().isNegative() || stop.hasCome()) {
                return AcknowledgeType.RELEASE;
            }
            job = start(message, lock);
        }
        if (!job.isFor(message) || (mayRenew && !job.endsWithin(job.lock().untilRenewal()))) {
            return AcknowledgeType.RENEW;
        }
        return finish(job);
    }

    private synchronized Job start(ConsumerRecord<byte[], byte[]> message, Lock lock) throws IOException {
        var job = new Job(command, message, MessagePrinter.contentOf(message, json), lock);
        running = job;
        if (stop.hasCome()) {
            job.cutShort();
        }
        return job;
    }

    /** All that the last {@link #work} said has been confirmed. */
    void onConfirmed() {
        renewed.putAll(renewing);
    }

    /** After a renewal has failed, the message is no longer this worker's, and another will get it. Returns once the command has ended. */
    void stopJob() {
        Job job;
        synchronized (this) {
            job = running;
        }
        if (job != null) {
            job.cutShort();
            var _ = job.awaitExitCode();
        }
    }

    void onLockLost() {
        wasRefusedAtFirst |= running == null && !renewing.isEmpty();
        stopJob();
        if (running instanceof Job job) {
            var _ = finish(job);
        }
    }

    /** A command may answer its signal with 0, though it hasn't done its job. */
    private AcknowledgeType finish(Job job) {
        int exitCode = job.awaitExitCode();
        running = null;
        if (job.isCutShort() || stop.hasCome()) {
            System.err.println(
                    "quire: " + job + " was stopped" + (stop.hasCome() ? "" : ", since its lock was ending"));
            return AcknowledgeType.RELEASE;
        }
        if (exitCode != 0) {
            System.err.println("quire: " + job + " failed with exit code " + exitCode);
        }
        return exitCode == 0 ? AcknowledgeType.ACCEPT : AcknowledgeType.RELEASE;
    }
}
