package quire.node;

import java.time.Duration;
import quire.node.config.Settings;
import quire.pacing.Pace;

/**
 * How many event loops a node has, and when they rest. It is chosen once, from the node's cores:
 * journal/decisions/a-thread-for-every-loop.md.
 *
 * @param isCrowded whether it has one core or less of those that it shares: journal/decisions/threads-on-a-crowded-machine.md
 */
record ThreadPlan(int clientLoops, int hotLoops, Pace pace, boolean isCrowded) {
    /** With no more, the node's threads wait for cores anyway, and a rest gives those to threads that have work. */
    private static final int SCARCE_CORES = 2;

    private static final int SCARCE_TURN_MICROS = 2000;

    /** A rest frees cores only if it is longer than the wait for one. */
    private static final int CROWDED_TURN_MICROS = 4000;

    /** The launcher knows a node's share of a machine that it has to share. */
    static ThreadPlan of(Settings settings) {
        int seen = Runtime.getRuntime().availableProcessors();
        return of(settings, seen, Math.min(seen, Integer.getInteger("quire.cores", seen)));
    }

    static ThreadPlan of(Settings settings, int seenCores, int ownCores) {
        int clientLoops = settings.get(Settings.CLIENT_THREADS);
        int turnMicros = settings.get(Settings.BUSY_TURN_US);
        boolean isCrowded = ownCores == 1 && seenCores > 1;
        if (turnMicros < 0 && ownCores <= SCARCE_CORES) {
            turnMicros = isCrowded ? CROWDED_TURN_MICROS : SCARCE_TURN_MICROS;
        }
        if (clientLoops == 0) {
            // Further loops would find no core to run on, and would share each wake-up between fewer requests.
            clientLoops = ownCores == 1 ? 1 : Math.clamp(seenCores / 2, 1, 4);
        }
        return new ThreadPlan(
                clientLoops,
                Math.clamp((ownCores + 1) / 4, 1, 4),
                turnMicros < 0 ? new LoadPace(ownCores) : new Pace.Fixed(Duration.ofNanos(1000L * turnMicros)),
                isCrowded);
    }

    /** A node that always rests is taken to share its cores with others. */
    SchedulerHints.Cores cores() {
        boolean alwaysRests = pace instanceof Pace.Fixed(Duration busyTurn) && busyTurn.isPositive();
        return isCrowded
                ? SchedulerHints.Cores.CROWDED
                : alwaysRests ? SchedulerHints.Cores.SHARED : SchedulerHints.Cores.OWN;
    }
}
