package quire.feature.transactions.protocol;

import org.jspecify.annotations.Nullable;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Finds a transactional id's coordinator, which is the leader of one of the groups' shards. */
public final class Coordinators {
    private Coordinators() {}

    /** Null until the cluster has shards. Ask anew for each try, since the answer can change. */
    public static @Nullable Route routeOf(Catalog catalog, String transactionalId) {
        return catalog.topic(Topic.GROUPS) instanceof Topic shards
                ? catalog.routeOf(shards, shardOf(transactionalId, shards))
                : null;
    }

    public static int shardOf(String transactionalId, Topic shards) {
        return Math.floorMod(transactionalId.hashCode(), shards.partitionCount());
    }
}
