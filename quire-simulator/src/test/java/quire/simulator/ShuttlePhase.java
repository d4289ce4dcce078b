package quire.simulator;

import java.util.List;
import java.util.Map;
import quire.model.Piece;
import quire.model.metadata.Topic;
import quire.storage.disk.SimulatedDisk;

/**
 * Moves one partition as fast as it will go, until it has all the pieces that it may, or their ids have come round. One
 * node falls behind meanwhile, so that it meets both pieces of one id.
 */
final class ShuttlePhase {
    /** How many pieces there are before an id is used again. */
    private static final int IDS = 127;

    private static final long LIMIT = 60 * World.SECOND;

    private enum Ending {
        /** Its messages soon expire, so nothing stops it. */
        IDS_COME_ROUND,
        /** It keeps them all. */
        CAP,
        /** It keeps them all, but only its first few pieces have any. The others are dropped, until an id is still in use. */
        ID_IN_USE
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final MoveWorkload moves;
    private final Ending ending;
    private final SimulatedPartition partition;

    ShuttlePhase(SimulatedCluster cluster, MoveWorkload moves) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("shuttle");
        this.moves = moves;
        this.ending = random.chance(0.5) ? Ending.IDS_COME_ROUND : random.oneOf(List.of(Ending.values()));
        Map<String, String> settings = ending == Ending.IDS_COME_ROUND ? Map.of(Topic.RETENTION_MS, "300") : Map.of();
        this.partition = cluster.createTopic("shuttle", 2, settings).getFirst();
    }

    void run() {
        world.note(() -> "PHASE one partition moves again and again: " + ending);
        moveOnTo(random.nextInt(2, 15));
        SimulatedNode laggard = random.oneOf(cluster.nodes());
        SimulatedDisk oldDisk = laggard.copyDisk();
        if (random.chance(0.3)) {
            cluster.network().holdMetadataFor(laggard);
            world.after(random.between(World.SECOND, 10 * World.SECOND), cluster.network()::heal);
        }
        moveOnTo(50);
        if (random.chance(0.5)) {
            random.oneOf(cluster.nodes()).restart();
        }
        moveOnTo(ending == Ending.IDS_COME_ROUND ? IDS + random.nextInt(15) : IDS - Piece.IDS_KEPT_FOR_JUMPS);
        for (int more = ending == Ending.ID_IN_USE ? -Piece.IDS_KEPT_FOR_JUMPS : 0; more < 5; more++) {
            step();
        }
        if (random.chance(0.7)) {
            laggard.replaceDisk(oldDisk);
            laggard.start();
            world.reachIf(holdsReusedId(laggard), Situation.OLD_DISK_HOLDS_A_REUSED_ID);
        } else {
            cluster.nodes().forEach(SimulatedNode::losePower);
        }
    }

    private void moveOnTo(int piece) {
        long deadline = world.now() + LIMIT;
        while (partition.route().piece() < piece && !isAtCap()) {
            if (world.now() > deadline) {
                throw world.violation(
                        "%s got no further than %s; %s", partition, partition.route(), cluster.describe());
            }
            step();
        }
    }

    private boolean isAtCap() {
        // The checker stops following a partition that has been in a journal whose loss was accepted.
        long pieces = partition.keepsPromises() || !partition.isServed()
                ? partition.pieces.count()
                : partition.leader().piecesOf(partition, partition.journal()).stream()
                        .mapToLong(held -> held.piece().count())
                        .reduce(0, (_, last) -> last);
        return ending == Ending.CAP && pieces == Piece.MAX_PIECES;
    }

    private void step() {
        int piece = partition.route().piece();
        if (ending != Ending.ID_IN_USE || piece < 5) {
            partition.claimants().forEach(node -> partition.produceVia(node, "piece " + piece));
        }
        moves.askFor(partition);
        world.runUntil(() -> partition.route().piece() > piece && partition.isServed(), World.MILLI, 200 * World.MILLI);
    }

    private boolean holdsReusedId(SimulatedNode laggard) {
        return partition.pieces.journals().stream()
                .anyMatch(journal -> laggard.piecesOf(partition, journal).stream()
                        .anyMatch(old -> cluster.nodes().stream()
                                .flatMap(node -> node.piecesOf(partition, journal).stream())
                                .anyMatch(now -> now.id() == old.id()
                                        && now.piece().number() > old.piece().number())));
    }
}
