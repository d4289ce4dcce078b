package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleHeapTest {
    private long heapMib = 1024;
    private int pauses;
    private long work;
    private final IdleHeap heap = new IdleHeap(7, () -> heapMib << 20, () -> {
        heapMib = 100;
        pauses++;
    });

    @Test
    void aNodeThatWorksNowAndThenIsNeverPaused() {
        for (int i = 0; i < 100; i++) {
            workThenIdle(10);
        }

        assertThat(pauses).isZero();
    }

    @Test
    void itPausesAgainOnlyIfTheHeapHasGrownAgain() {
        workThenIdle(600);
        workThenIdle(600);
        assertThat(pauses).isOne();

        heapMib = 500;
        workThenIdle(600);
        assertThat(pauses).isEqualTo(2);
    }

    private void workThenIdle(int seconds) {
        work++;
        for (int i = 0; i < seconds; i++) {
            heap.review(work);
        }
    }
}
