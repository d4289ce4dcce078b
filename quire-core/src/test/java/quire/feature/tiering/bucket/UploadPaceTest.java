package quire.feature.tiering.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadPaceTest {
    private final UploadPace pace = new UploadPace();
    private final List<Integer> begun = new ArrayList<>();

    @Test
    void aNodeWithCpuToSpareBeginsEveryUploadAtOnce() {
        upload(3);

        assertThat(begun).containsExactly(0, 1, 2);
    }

    @Test
    void aStarvedNodeGoesOnUploadingInOrderWithGaps() {
        pace.setStarved(true);
        upload(10);

        IntStream.range(0, 3 * UploadPace.GAP_TICKS).forEach(_ -> pace.tick());

        assertThat(begun).containsExactly(0, 1, 2);
    }

    @Test
    void uploadsThatWaitBeginWhenTheStarvationEnds() {
        pace.setStarved(true);
        upload(3);

        pace.setStarved(false);
        pace.tick();

        assertThat(begun).containsExactly(0, 1, 2);
    }

    private void upload(int count) {
        IntStream.range(0, count).forEach(number -> pace.inTurn(() -> begun.add(number)));
    }
}
