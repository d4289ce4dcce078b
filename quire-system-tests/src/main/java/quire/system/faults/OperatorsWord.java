package quire.system.faults;

import java.time.Duration;
import quire.system.Await;

/** For the faults after which journals must wait for an operator. */
final class OperatorsWord {
    private static final Duration TIME_TO_START = Duration.ofSeconds(60);

    private OperatorsWord() {}

    /** Checks that the cluster's status names the command, and that the wait doesn't end by itself in this time. */
    static void checkWaitFor(Strike strike, String command, Duration time) {
        Await.until("the status asks for `quire " + command + "`", TIME_TO_START, () -> asksFor(strike, command));
        if (strike.awaitWrites(time)) {
            strike.mishap("every partition took writes before `quire " + command + "`");
        }
        Await.until("the status still asks for it", Strike.BEYOND_THE_LIMIT, () -> asksFor(strike, command));
    }

    static void give(Strike strike, String command) {
        strike.cluster.quire(command.split(" ")).checked();
    }

    private static boolean asksFor(Strike strike, String command) {
        return strike.partner.get("/api/cluster").body().contains("`quire " + command + "`");
    }
}
