package quire.system.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quire.system.Directories;
import quire.system.NodeProcess;

/** Faults that overlap. At most one disk is harmed in each, since an acknowledged message may have only two copies. */
final class Combinations {
    private Combinations() {}

    /** Two nodes of one journal fail a moment apart, each in its own way, and come back in either order. */
    static void overlapping(Strike strike) {
        List<Runnable> remedies = new ArrayList<>();
        for (NodeProcess node : List.of(strike.partner, strike.victim)) {
            remedies.add(afflict(strike, node));
            strike.sleepBetween(0, 4000);
        }
        strike.sleepBetween(2000, 5000);
        Collections.shuffle(remedies, strike.random);
        for (Runnable remedy : remedies) {
            strike.sleepBetween(0, 4000);
            remedy.run();
        }
    }

    /** Each kill comes while the last victim is still starting or catching up. */
    static void rollingKills(Strike strike) {
        for (int i = 0; i < 6; i++) {
            List<NodeProcess> choice = i % 2 == 0 ? List.of(strike.victim, strike.partner) : strike.cluster.nodes();
            NodeProcess node = choice.get(strike.random.nextInt(choice.size()));
            node.kill();
            node.start();
            strike.sleepBetween(300, 3000);
        }
    }

    /**
     * The partner misses some writes, and then the victim forgets them. Together they look like a majority of their
     * journal, and are started before anyone who knows better.
     */
    static void oldDiskMeetsLaggard(Strike strike) {
        DiskFaults.copyDiskAndLetItAge(strike);
        strike.partner.kill();
        strike.outlast();
        strike.cluster.killAll();
        DiskFaults.restoreDisk(strike);
        strike.victim.start();
        strike.partner.start();
        List<NodeProcess> rest = new ArrayList<>(strike.others());
        rest.remove(strike.partner);
        Collections.shuffle(rest, strike.random);
        for (List<NodeProcess> wave :
                List.of(rest.subList(0, rest.size() / 2), rest.subList(rest.size() / 2, rest.size() - 1))) {
            wave.forEach(NodeProcess::start);
            strike.sleepBetween(5000, 7000);
        }
        strike.cluster.startStopped();
    }

    /** Other faults wait until the writers have caught up. These come while they still hold what an outage left queued. */
    static void faultsInABacklog(Strike strike) {
        ProcessFaults.killAll(strike);
        if (!strike.awaitWrites(Duration.ofSeconds(60))) {
            strike.mishap("writes had not resumed 60 s after the outage");
        }
        ProcessFaults.shortPause(strike);
        strike.partner.kill();
        strike.outlast();
        strike.partner.start();
    }

    /** Returns what ends the affliction. */
    private static Runnable afflict(Strike strike, NodeProcess node) {
        int choice = strike.random.nextInt(node == strike.victim ? 5 : 4);
        strike.log(List.of("overlapping affliction " + choice + " for " + node));
        switch (choice) {
            case 0 -> {
                node.pause();
                return node::resume;
            }
            case 1 -> {
                NetworkFaults.cutFromPeers(strike, node);
                return strike.testbed.network()::heal;
            }
            case 2 -> {
                NetworkFaults.cutBetween(strike.testbed.network(), strike.victim, strike.partner);
                return strike.testbed.network()::heal;
            }
            case 3 -> node.kill();
            default -> {
                node.kill();
                Directories.delete(node.data());
            }
        }
        return node::start;
    }
}
