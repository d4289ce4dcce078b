package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TickTurnsTest {
    private static final long PIECE_NANOS = 50_000;

    private final Queue<Runnable> nextTurn = new ArrayDeque<>();
    private long now;
    private int piecesLeft = 100;
    private final TickTurns turns = new TickTurns(this::doPiece, nextTurn::add, () -> now);

    private boolean doPiece() {
        now += PIECE_NANOS;
        return --piecesLeft > 0;
    }

    @Test
    void anIdleEngineDoesAFewPiecesAtEachTurnUntilNoneIsLeft() {
        turns.start();
        assertThat(piecesLeft).isEqualTo(96);

        int later = 0;
        for (; !nextTurn.isEmpty(); later++) {
            nextTurn.remove().run();
        }

        assertThat(later).isEqualTo(24);
        assertThat(piecesLeft).isZero();
    }

    @Test
    void aBusyEngineDoesMoreAtEachTurn() {
        turns.start();
        now += 80 * PIECE_NANOS;

        nextTurn.remove().run();

        assertThat(piecesLeft).isEqualTo(96 - 20);
    }

    @Test
    void aTickThatOvertakesTheLastTakesItsTurns() {
        turns.start();
        turns.start();

        assertThat(nextTurn).hasSize(1);
    }
}
