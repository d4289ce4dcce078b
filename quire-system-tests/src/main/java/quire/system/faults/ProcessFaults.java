package quire.system.faults;

import java.time.Duration;
import java.util.stream.Stream;
import quire.system.Await;
import quire.system.NodeProcess;

/** Kills and pauses. */
final class ProcessFaults {
    private static final Duration SHUTDOWN_LIMIT = Duration.ofSeconds(10);
    private static final Duration STRAGGLING_LIMIT = Duration.ofSeconds(100);

    private ProcessFaults() {}

    static void kill(Strike strike) {
        strike.victim.kill();
        strike.outlast();
        strike.checkThatVictimIsNotListedInSync();
        strike.victim.start();
    }

    /** The new incarnation may appear before the old one has been missed. */
    static void bounce(Strike strike) {
        strike.victim.kill();
        strike.victim.start();
    }

    static void terminate(Strike strike) {
        stopCleanly(strike, strike.victim);
        strike.outlast();
        strike.victim.start();
    }

    static void stopCleanly(Strike strike, NodeProcess node) {
        long began = System.nanoTime();
        int exitCode = node.terminate();
        Duration took = Duration.ofNanos(System.nanoTime() - began);
        if (exitCode != 0 || took.compareTo(SHUTDOWN_LIMIT) > 0) {
            strike.mishap("on SIGTERM %s exited with %d after %d ms".formatted(node, exitCode, took.toMillis()));
        }
    }

    /** Around the failure timeout, so that the node often wakes in the middle of its own failover. */
    static void shortPause(Strike strike) {
        pause(strike, () -> strike.sleepBetween(300, 3000));
    }

    static void longPause(Strike strike) {
        pause(strike, () -> Await.sleep(Strike.BEYOND_THE_LIMIT));
    }

    /** Longer than the one-minute timeouts that libraries tend to have. */
    static void minutePause(Strike strike) {
        pause(strike, () -> Await.sleep(Duration.ofSeconds(65)));
    }

    /**
     * The node runs a third of the time, in slices too short to look like a failure, as on an overbooked host. The
     * controller that relieves it is killed as soon as it begins to hand the node's journals over.
     */
    static void straggle(Strike strike) {
        String handover = "since node " + strike.victim.id() + " is slow";
        long handoversBefore = timesLogged(strike, handover);
        Reliefs before = reliefs(strike);
        long deadline = System.nanoTime() + STRAGGLING_LIMIT.toNanos();
        while (System.nanoTime() < deadline
                && (timesLogged(strike, handover) == handoversBefore
                        || !reliefs(strike).include(strike.victim.id()))) {
            for (int slice = 0; slice < 3; slice++) {
                pause(strike, () -> strike.sleepBetween(100, 140));
                strike.sleepBetween(40, 60);
            }
        }
        Reliefs after = reliefs(strike);
        if (!after.areFairTo(strike.victim.id(), before, strike.cluster.nodes().size())) {
            strike.mishap(strike.victim + " was never relieved; nodes " + after.nodes() + " were");
        }
        NodeProcess controller = strike.cluster.controllerLeader();
        controller.kill();
        controller.start();
    }

    private static long timesLogged(Strike strike, String text) {
        return logLines(strike).filter(line -> line.contains(text)).count();
    }

    private static Reliefs reliefs(Strike strike) {
        return Reliefs.in(logLines(strike));
    }

    private static Stream<String> logLines(Strike strike) {
        return strike.cluster.nodes().stream().flatMap(node -> node.log().lines());
    }

    static void killAll(Strike strike) {
        strike.cluster.killAll();
        strike.sleepBetween(0, 2000);
        strike.cluster.startStopped();
    }

    static void killAllOneStaysDown(Strike strike) {
        strike.cluster.killAll();
        strike.others().forEach(NodeProcess::start);
        String command = "node lost " + strike.victim.id();
        OperatorsWord.checkWaitFor(strike, command, Strike.BEYOND_THE_LIMIT);
        strike.end();
        OperatorsWord.give(strike, command);
        strike.awaitWrites(Duration.ofSeconds(62));
        strike.victim.start();
    }

    private static void pause(Strike strike, Runnable meanwhile) {
        strike.victim.pause();
        meanwhile.run();
        strike.victim.resume();
    }
}
