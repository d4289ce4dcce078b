package quire.kafka.api.produce.unsequenced;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quire.kafka.cluster.PartitionLocator;

/** What all of a node's connections share. Any thread may use it. */
final class NodeWrites implements UnsequencedWrites.Factory {
    final RecentArrivals arrivals;
    final GatedWriters gated;
    final ForwardedWrites forwarded;

    NodeWrites(PartitionLocator locator) {
        gated = new GatedWriters(locator.clock());
        arrivals = new RecentArrivals(locator.broker(), locator.clock(), locator::hasJustMoved);
        forwarded = new ForwardedWrites(locator.broker(), locator.clock());
        locator.broker().answerWith(OldLeaders.KIND, gated::answer);
        locator.broker().answerWith(ForwardedWrites.KIND, forwarded::answer);
    }

    @Override
    public UnsequencedWrites forConnection(PartitionLocator locator, BooleanSupplier overlaps) {
        return new ConnectionWrites(this, locator, overlaps);
    }

    @Override
    public CompletableFuture<?> whenAnswered(long limitMillis) {
        return gated.whenAnswered(OldLeaders.ANY_TOPIC, limitMillis);
    }
}
