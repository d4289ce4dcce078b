package quire.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void findsTheLimitFromBelowOrAbove() {
        LongPredicate cluster = rate -> rate <= 73_000;

        assertThat(RateSearch.find(1_000, 2, cluster, cluster)).isBetween(67_000L, 73_000L);
        assertThat(RateSearch.find(1_000_000, 2, cluster, cluster)).isBetween(67_000L, 73_000L);
    }

    @Test
    void onlyARateThatWasHeldCountsAndNoneIsHeldTwice() {
        List<Long> held = new ArrayList<>();

        long found = RateSearch.find(1_000, 2, rate -> rate <= 73_000, rate -> held.add(rate) && rate <= 50_000);

        assertThat(found).isEqualTo(held.getLast()).isBetween(40_000L, 50_000L);
        assertThat(held).doesNotHaveDuplicates();
    }

    @Test
    void smallStepsNeverOfferMuchMoreThanTheClusterCarries() {
        List<Long> tried = new ArrayList<>();

        long found = RateSearch.find(10_000, 1.15, rate -> tried.add(rate) && rate <= 73_000, rate -> rate <= 73_000);

        assertThat(found).isBetween(67_000L, 73_000L);
        assertThat(tried).allMatch(rate -> rate <= 73_000 * 1.15);
    }

    @Test
    void unluckyProbesDoNotCapTheResult() {
        assertThat(RateSearch.find(10_000, 1.2, rate -> rate < 10_000, rate -> rate <= 73_000))
                .isBetween(66_000L, 73_000L);
    }

    @Test
    void ratesThatColdNodesMissedAreProbedAgain() {
        List<Long> tried = new ArrayList<>();
        List<Long> held = new ArrayList<>();

        RateSearch.find(
                40_000,
                1.2,
                rate -> tried.add(rate) && tried.size() > 6 && rate <= 73_000,
                rate -> held.add(rate) && rate <= 73_000);

        assertThat(held.getFirst()).isBetween(67_000L, 73_000L);
    }

    @Test
    void aClusterThatIsAlwaysTooSlowSustainsNothing() {
        assertThat(RateSearch.find(10_000, 2, _ -> false, _ -> true)).isZero();
    }
}
