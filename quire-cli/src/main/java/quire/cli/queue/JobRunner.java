package quire.cli.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ShareConsumer;
import org.jspecify.annotations.Nullable;
import quire.cli.support.MessagePrinter;

/** Runs a command for one message at a time, and keeps the message locked for as long as that takes. */
final class JobRunner {
    private static final int RENEWALS_PER_LOCK = 3;

    /** As long as the longest lock, which may have to pass without a poll. */
    static final Map<String, Object> SETTINGS =
            Map.of("max.poll.interval.ms", (int) Duration.ofHours(12).toMillis());

    private final ShareConsumer<byte[], byte[]> worker;
    private final String command;
    private final boolean json;
    private final boolean mayRenew;
    private @Nullable Job running;

    JobRunner(ShareConsumer<byte[], byte[]> worker, String command, boolean json, boolean mayRenew) {
        this.worker = worker;
        this.command = command;
        this.json = json;
        this.mayRenew = mayRenew;
    }

    /**
     * Acknowledges or renews each of a poll's messages. Those that are renewed come back with a later poll.
     *
     * @return how many jobs have ended
     */
    int work(Iterable<ConsumerRecord<byte[], byte[]>> messages) throws IOException, InterruptedException {
        int ended = 0;
        for (ConsumerRecord<byte[], byte[]> message : messages) {
            if (running == null) {
                running = new Job(command, message, MessagePrinter.contentOf(message, json));
            }
            if (running.isFor(message) && (!mayRenew || running.endsWithin(timeToRenewal()))) {
                worker.acknowledge(message, finish(running));
                ended++;
            } else {
                worker.acknowledge(message, AcknowledgeType.RENEW);
            }
        }
        return ended;
    }

    /** After a renewal has failed, the message is no longer this worker's to accept. Its job is left to end. */
    void onLockLost() throws InterruptedException {
        if (running != null) {
            var _ = finish(running);
        }
    }

    private Duration timeToRenewal() {
        return Duration.ofMillis(worker.acquisitionLockTimeoutMs().orElse(1000) / RENEWALS_PER_LOCK);
    }

    private AcknowledgeType finish(Job job) throws InterruptedException {
        int exitCode = job.exitCode();
        running = null;
        if (exitCode != 0) {
            System.err.println("quire: " + job + " failed with exit code " + exitCode);
        }
        return exitCode == 0 ? AcknowledgeType.ACCEPT : AcknowledgeType.RELEASE;
    }
}
