package quire.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Controllers;

/** Has an operator choose other controllers while faults strike. The cluster also replaces those that stay down, in some schedules. */
final class ControllersWorkload implements Workload {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final boolean isChoosing;
    private int run;

    ControllersWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("controllers");
        this.isChoosing = random.chance(0.2);
    }

    static long replaceMillis(long seed) {
        var dice = new RandomStream(seed, "replacing controllers");
        return dice.chance(0.25) ? dice.between(2000, 10_000) : 0;
    }

    @Override
    public void start() {
        if (isChoosing) {
            keepChoosing(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepChoosing(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after(random.between(World.SECOND, 8 * World.SECOND), () -> keepChoosing(thisRun));
        List<Integer> chosen = new ArrayList<>(cluster.topology().nodes().keySet());
        for (int size = random.oneOf(List.of(0, 3, 3, 5)); chosen.size() > size; ) {
            chosen.remove(random.oneOf(chosen));
        }
        if (random.oneOf(cluster.nodes()).process() instanceof NodeProcess process) {
            world.note(() -> "OPERATOR chooses the controllers " + chosen);
            var _ = process.broker.administer(List.of(new AdminCommand.SetControllers(chosen)), 2000);
        }
    }

    @Override
    public Optional<String> backlog() {
        Controllers recorded = cluster.consensus.committed().controllers();
        List<Integer> seated = cluster.nodes().stream()
                .filter(SimulatedNode::isController)
                .map(SimulatedNode::id)
                .toList();
        boolean canAllServe = recorded.chosen().stream().allMatch(cluster.topology()::takesWork);
        return recorded.idsOr(List.of()).equals(seated) && (!canAllServe || seated.containsAll(recorded.chosen()))
                ? Optional.empty()
                : Optional.of("the controllers are %s, but the metadata says %s".formatted(seated, recorded));
    }
}
