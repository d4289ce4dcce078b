package quire.system.faults;

import java.util.function.Consumer;
import quire.system.Await;
import quire.system.NodeProcess;

/** Cuts. Each lasts beyond the limit, since a cluster may move on at first and then hand a journal back. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void isolate(Strike strike) {
        cut(strike, network -> {
            cutFromPeers(strike, strike.victim);
            network.cutFromClients(strike.victim);
        });
    }

    /** The deposed leader goes on hearing from clients, and must not mislead them. */
    static void isolateFromPeers(Strike strike) {
        cut(strike, _ -> cutFromPeers(strike, strike.victim));
    }

    static void deaf(Strike strike) {
        cut(strike, network -> strike.others().forEach(other -> network.drop(other, strike.victim)));
    }

    static void mute(Strike strike) {
        cut(strike, network -> strike.others().forEach(other -> network.drop(strike.victim, other)));
    }

    static void oneWayCut(Strike strike) {
        cut(strike, network -> network.drop(strike.victim, strike.partner));
    }

    static void oneWayDialling(Strike strike) {
        cut(strike, network -> network.dropDialled(strike.victim, strike.partner));
    }

    static void twoNodeCut(Strike strike) {
        cut(strike, network -> cutBetween(network, strike.victim, strike.partner));
    }

    static void cutFromPeers(Strike strike, NodeProcess node) {
        strike.cluster.nodes().parallelStream()
                .filter(other -> other != node)
                .forEach(other -> cutBetween(strike.testbed.network(), node, other));
    }

    static void cutBetween(Network network, NodeProcess one, NodeProcess other) {
        network.drop(one, other);
        network.drop(other, one);
    }

    private static void cut(Strike strike, Consumer<Network> how) {
        how.accept(strike.testbed.network());
        Await.sleep(Strike.BEYOND_THE_LIMIT);
        strike.testbed.network().heal();
    }
}
