package quire.simulator;

import java.util.List;
import java.util.Optional;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.model.metadata.Versions;

/**
 * Gives nodes the next release or the last, which each runs from its next start, and now and then tries to finalise. Whatever the faults,
 * the cluster version must not rise above what a registered process can read.
 */
final class UpgradeWorkload implements Workload {
    private static final Build NEXT = new Build("next", Build.THIS.oldest(), Build.THIS.newest() + 1);

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final boolean startsAtLastRelease;
    private final Build next;
    private final boolean isUpgrading;
    private long notBefore;
    private boolean mayBeFinalised;
    private int run;

    UpgradeWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("upgrade");
        this.startsAtLastRelease = cluster.blueprint.extras.lastRelease();
        this.next = startsAtLastRelease ? Build.THIS : NEXT;
        this.isUpgrading = random.chance(startsAtLastRelease ? 0.7 : 0.25);
    }

    /** Faults alone seldom restart every node, so most upgrades from the last release have only their last step to go. */
    @Override
    public void prepare() {
        if (startsAtLastRelease && isUpgrading && random.chance(0.8)) {
            for (SimulatedNode node : cluster.nodes()) {
                node.install(next);
                node.restart();
                cluster.healAndSettle();
            }
            notBefore = world.now() + random.between(World.SECOND, 10 * World.SECOND);
        }
    }

    @Override
    public void start() {
        if (isUpgrading) {
            cluster.nodes().forEach(node -> node.install(next));
            keepUpgrading(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepUpgrading(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after(random.between(World.SECOND, 5 * World.SECOND), () -> keepUpgrading(thisRun));
        if (world.now() < notBefore) {
            return;
        }
        SimulatedNode node = random.oneOf(cluster.nodes());
        long behind = cluster.nodes().stream()
                .filter(each -> each.process() instanceof NodeProcess process
                        && !process.build().equals(next))
                .count();
        if (behind <= 1 && node.process() instanceof NodeProcess process) {
            mayBeFinalised = true;
            cluster.buildOfNewNodes = next;
            cluster.nodes().forEach(each -> each.install(next));
            var _ = process.broker.administer(List.of(new AdminCommand.FinaliseUpgrade()), 2000);
        } else if (!mayBeFinalised) {
            node.install(random.chance(0.7) ? next : cluster.blueprint.build);
        }
    }

    @Override
    public void audit() {
        Versions versions = cluster.consensus.committed().versions();
        world.reachIf(
                startsAtLastRelease,
                versions.current() < Build.THIS.newest()
                        ? Situation.OLD_VERSION_TO_THE_END
                        : Situation.OLD_VERSION_LEFT_IN_MID_RUN);
        for (SimulatedNode node : cluster.nodes()) {
            if (node.process() instanceof NodeProcess process
                    && cluster.topology().isRegistered(process.member)
                    && (!versions.buildOf(node.id()).equals(Optional.of(process.build()))
                            || process.build().newest() < versions.current())) {
                throw world.violation("%s runs %s, but the controllers have %s", node, process.build(), versions);
            }
        }
    }
}
