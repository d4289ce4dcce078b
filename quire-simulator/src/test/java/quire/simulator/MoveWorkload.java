package quire.simulator;

import java.util.List;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.Route;

/** Asks for moves at random, far more often than any policy would, and without regard to what else is going on. */
final class MoveWorkload implements Workload {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Operator operator;
    private final long meanGap;
    private final boolean enabled;
    private int run;

    MoveWorkload(SimulatedCluster cluster, Operator operator) {
        this.operator = operator;
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("moves");
        this.meanGap = random.between(40 * World.MILLI, 1500 * World.MILLI);
        this.enabled = random.chance(0.6) || cluster.blueprint.extras.allFeatures();
    }

    /** Whether this schedule has moves at all. */
    boolean isEnabled() {
        return enabled;
    }

    @Override
    public void start() {
        if (enabled) {
            keepAsking(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepAsking(int thisRun) {
        if (thisRun == run) {
            world.after((long) (meanGap * random.nextExponential()), () -> keepAsking(thisRun));
            ask();
        }
    }

    /** For one partition, for all that share its journal, or for many that are going anywhere. */
    void ask() {
        List<SimulatedPartition> partitions = cluster.partitions();
        SimulatedPartition chosen = random.oneOf(partitions);
        Route route = chosen.route();
        int dice = random.nextInt(10);
        if (dice < 6) {
            askFor(chosen);
        } else if (dice < 7) {
            cluster.requestMoves(List.of(Move.of(route, targetFor(route)).forBalance()));
        } else if (dice < 9) {
            int target = targetFor(route);
            operator.submit(new AdminCommand.MovePartitions(
                    target,
                    partitions.stream()
                            .filter(partition -> partition.journal() == route.journal())
                            .map(partition -> Move.of(partition.route(), target))
                            .toList()));
        } else {
            cluster.requestMoves(partitions.stream()
                    .map(partition -> Move.of(partition.route(), targetFor(partition.route())))
                    .toList());
        }
    }

    void askFor(SimulatedPartition partition) {
        cluster.requestMoves(List.of(Move.of(partition.route(), targetFor(partition.route()))));
    }

    /** It may be where the partition is already, or unfit to receive it. */
    private int targetFor(Route route) {
        List<JournalRow> rows = cluster.topology().journals();
        int leader = rows.get(route.journal()).leader();
        int dice = random.nextInt(4);
        if (dice == 0 && route.hasMoved()) {
            return route.from();
        }
        List<JournalRow> others = rows.stream()
                .filter(row -> row.id() != route.journal() && row.kind() != JournalKind.GROUPS)
                .filter(row -> dice != 1 || row.leader() == leader)
                .toList();
        return random.oneOf(others.isEmpty() ? rows : others).id();
    }
}
