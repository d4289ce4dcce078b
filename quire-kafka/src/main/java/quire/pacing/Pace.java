package quire.pacing;

import java.time.Duration;

/** How long the turns of a node's {@link PacedLoop}s last at least, with their rests. Any thread may ask. */
public interface Pace {
    Pace NO_RESTS = new Fixed(Duration.ZERO);

    /** @param events the ready sockets and the tasks that the turn has found */
    long turnNanos(int events);

    /** For busy turns only. */
    record Fixed(Duration busyTurn) implements Pace {
        /** A lone client that waits for each reply makes fewer, so it meets no rests. */
        static final int EVENTS_OF_A_BUSY_TURN = 4;

        @Override
        public long turnNanos(int events) {
            return events < EVENTS_OF_A_BUSY_TURN ? 0 : busyTurn.toNanos();
        }
    }
}
