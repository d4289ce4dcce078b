package quire.node;

import java.time.Duration;
import quire.node.config.Settings;
import quire.pacing.Pace;

/**
 * How many event loops a node has, and when they rest. It is chosen once, from the node's cores:
 * journal/decisions/a-thread-for-every-loop.md.
 */
record ThreadPlan(int clientLoops, int hotLoops, Pace pace) {
    /** With no more, the node's threads wait for cores anyway, and a rest gives those to threads that have work. */
    private static final int SCARCE_CORES = 2;

    private static final int SCARCE_TURN_MICROS = 2000;

    /** The launcher knows a node's share of a machine that it has to share. */
    static ThreadPlan of(Settings settings) {
        int seen = Runtime.getRuntime().availableProcessors();
        return of(settings, seen, Math.min(seen, Integer.getInteger("quire.cores", seen)));
    }

    static ThreadPlan of(Settings settings, int seenCores, int ownCores) {
        int clientLoops = settings.get(Settings.CLIENT_THREADS);
        int turnMicros = settings.get(Settings.BUSY_TURN_US);
        if (turnMicros < 0 && ownCores <= SCARCE_CORES) {
            turnMicros = SCARCE_TURN_MICROS;
        }
        if (clientLoops == 0) {
            // Further loops would find no core to run on, and would share each wake-up between fewer requests.
            clientLoops = ownCores == 1 ? 1 : Math.clamp(seenCores / 2, 1, 4);
        }
        return new ThreadPlan(
                clientLoops,
                Math.clamp((ownCores + 1) / 4, 1, 4),
                turnMicros < 0 ? new LoadPace(ownCores) : new Pace.Fixed(Duration.ofNanos(1000L * turnMicros)));
    }

    /** Such a node is taken to share its cores with others. */
    boolean alwaysRests() {
        return pace instanceof Pace.Fixed(Duration busyTurn) && busyTurn.isPositive();
    }
}
