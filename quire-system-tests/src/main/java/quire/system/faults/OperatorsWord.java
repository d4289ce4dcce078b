package quire.system.faults;

import java.time.Duration;
import quire.system.Await;

/** For the faults after which journals must wait for an operator. */
final class OperatorsWord {
    private static final Duration TIME_TO_START = Duration.ofSeconds(60);

    private OperatorsWord() {}

    /** Checks that {@code quire status} names the command, and that the wait doesn't end by itself. */
    static void checkWaitFor(Strike strike, String command) {
        Await.until("`quire status` asks for `quire " + command + "`", TIME_TO_START, () -> asksFor(strike, command));
        if (strike.awaitWrites(Strike.BEYOND_THE_LIMIT)) {
            strike.mishap("every partition took writes before `quire " + command + "`");
        }
        Await.until("`quire status` still asks for it", Strike.BEYOND_THE_LIMIT, () -> asksFor(strike, command));
    }

    static void give(Strike strike, String command) {
        strike.cluster.quire(command.split(" ")).checked();
    }

    private static boolean asksFor(Strike strike, String command) {
        return strike.cluster.quire("status").out().contains("`quire " + command + "`");
    }
}
