package quire.kafka.api.produce;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Topic;

/** Gives a repeated batch's answer the time at which its original was appended. */
final class OriginalAppendTime {
    private static final int WAIT_MILLIS = 2000;

    private OriginalAppendTime() {}

    /**
     * Reads the original, which is no larger than the repeat was. The answer goes without its time if it has been deleted
     * or can't be read soon.
     */
    static void lookUp(PartitionLocator locator, PartitionWrite write, Topic topic, long offset, Runnable then) {
        CompletableFuture<List<CommittedBatch>> read =
                locator.locate(write.partition, PartitionLocator.NO_EPOCH) instanceof Location.Here here
                                && here.topic().number() == topic.number()
                        ? here.journal().readForWrite(topic, here.route(), offset, 1)
                        : WatchedFuture.completedFuture(List.of());
        locator.clock().orTimeout(read, WAIT_MILLIS, TimeUnit.MILLISECONDS).whenComplete((batches, _) -> {
            // A read skips a gap in the offsets, so what it finds may be a later batch.
            if (batches != null
                    && !batches.isEmpty()
                    && batches.getFirst().bytes().baseOffset() == offset) {
                write.answer.setLogAppendTimeMs(
                        BatchRewriter.appendTimeOf(batches.getFirst().bytes()));
            }
            then.run();
        });
    }
}
