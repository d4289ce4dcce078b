package quire.kafka.api.queue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.net.Loop;
import quire.model.metadata.Route;

/** Where one request's partitions are, once this node has done what it briefly can to find out. */
record Whereabouts(PartitionLocator view, boolean isSynced) {
    /**
     * These requests name no leader epoch. So if the client has only just been sent here, this node may be the one that is behind.
     *
     * @param mayBeAhead whether the client may know more
     */
    static CompletableFuture<Whereabouts> of(
            Collection<PartitionRef> partitions, boolean mayBeAhead, PartitionLocator view, Loop loop) {
        List<PartitionLocator.Question> absent = new ArrayList<>(0);
        boolean needsSync = false;
        for (PartitionRef partition : partitions) {
            Location location = view.locate(partition, PartitionLocator.NO_EPOCH);
            if (!(location instanceof Location.Here)) {
                absent.add(new PartitionLocator.Question(partition, PartitionLocator.NO_EPOCH));
                needsSync |= mayBeAhead || location instanceof Location.Unknown;
            }
        }
        if (!needsSync) {
            return view.confirming().awaitArrivals(absent, loop).thenApply(_ -> new Whereabouts(view, false));
        }
        return view.syncBriefly()
                .thenComposeAsync(
                        synced -> view.confirming()
                                .awaitArrivals(absent, loop)
                                .thenApply(_ -> new Whereabouts(view, synced)),
                        loop);
    }

    /** Never {@link Location.Unknown}. */
    Location locate(PartitionRef partition) {
        Location location = view.locate(partition, PartitionLocator.NO_EPOCH);
        return location instanceof Location.Unknown unknown
                ? new Location.Elsewhere(unknown.errorAfterSync(isSynced))
                : location;
    }

    /** Null unless the partition is here or on its way here. The engine holds acknowledgements while it moves between this node's journals. */
    @Nullable
    Route routeForAcknowledging(PartitionRef partition, Location location) {
        return location instanceof Location.Here here
                ? here.route()
                : view.routeIfExpectedHere(partition, PartitionLocator.NO_EPOCH);
    }
}
