package quire.broker.capacity;

import java.util.function.Consumer;
import quire.model.Headroom;
import quire.model.Ticks;
import quire.storage.Store;

/** Tells operators whom this node's disk refuses: at once when it gets worse, and when it has stayed better a while. */
public final class SpaceNotices {
    private static final int RECOVERY_TICKS = 3 * Ticks.PER_SECOND;
    private static final String ADVICE = "; add space or shorten retention";

    /** From best to worst. */
    private enum Stage {
        ENOUGH("This node has enough disk space again"),
        LOW("This node is running low on disk space" + ADVICE),
        SCARCE("This node's disk is nearly full, so the tenants that are filling it may be refused" + ADVICE),
        FULL("This node takes no messages while its disk is full" + ADVICE),
        EXHAUSTED("This node's disk is so full that even consumer groups can't join or commit" + ADVICE);

        final String notice;

        Stage(String notice) {
            this.notice = notice;
        }
    }

    private final Consumer<String> operators;
    private Stage told = Stage.ENOUGH;
    private int betterTicks;

    public SpaceNotices(Consumer<String> operators) {
        this.operators = operators;
    }

    public void tick(Store.Space space, long headroom) {
        Stage now = switch (space) {
            case ENOUGH -> Stage.ENOUGH;
            case LOW -> headroom == Headroom.AMPLE ? Stage.LOW : Stage.SCARCE;
            case FULL -> headroom == Headroom.EXHAUSTED ? Stage.EXHAUSTED : Stage.FULL;
        };
        betterTicks = now.compareTo(told) < 0 ? betterTicks + 1 : 0;
        if (now.compareTo(told) > 0 || betterTicks > RECOVERY_TICKS) {
            told = now;
            operators.accept(now.notice);
        }
    }
}
