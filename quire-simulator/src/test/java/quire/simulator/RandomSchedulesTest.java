package quire.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RandomSchedulesTest {
    private static final int WITH_EXTRAS = 60;
    private static final int SEARCHED_FOR_ALL_FEATURES = 600;
    private static final int WITH_FRONT_ENDS = 200;
    private static final int WITH_SQS = 50;

    @Test
    @Tag("cores:8")
    void threeThousandSchedulesKeepEveryPromise() {
        int threads = Runtime.getRuntime().availableProcessors();

        Campaign.Result result = Campaign.run(1, 3000, threads, false);

        assertThat(result.failures().values()).isEmpty();
        assertThat(result.reached()).containsOnlyKeys(Situation.usual());
    }

    @Test
    @Tag("cores:8")
    void schedulesWithExtrasKeepEveryPromise() {
        int threads = Runtime.getRuntime().availableProcessors();

        Campaign.Result result = Campaign.run(Extras.FIRST_SEED, Extras.FIRST_SEED + WITH_EXTRAS - 1, threads, false);

        assertThat(result.failures().values()).isEmpty();
        assertThat(result.reached().keySet()).containsAll(Situation.ofExtras());
        assertThat(result.reached().get(Situation.ALL_FEATURES_AT_ONCE)).isGreaterThan(WITH_EXTRAS / 10);
    }

    @Test
    @Tag("cores:8")
    void moreSchedulesWithAllFeaturesKeepEveryPromise() {
        int threads = Runtime.getRuntime().availableProcessors();

        Campaign.Result result = Campaign.run(
                Extras.FIRST_SEED + WITH_EXTRAS,
                Extras.FIRST_SEED + SEARCHED_FOR_ALL_FEATURES - 1,
                seed -> Extras.of(seed).allFeatures(),
                threads,
                false);

        assertThat(result.failures().values()).isEmpty();
        assertThat(result.reached().get(Situation.ALL_FEATURES_AT_ONCE)).isGreaterThan(SEARCHED_FOR_ALL_FEATURES / 4);
    }

    @Test
    @Tag("cores:8")
    void schedulesWithFrontEndsKeepEveryPromise() {
        int threads = Runtime.getRuntime().availableProcessors();
        long first = Extras.FIRST_FRONT_END_SEED;

        Campaign.Result result = Campaign.run(first, first + WITH_FRONT_ENDS - 1, threads, false);

        assertThat(result.failures().values()).isEmpty();
        assertThat(result.reached().keySet()).containsAll(Situation.ofFrontEnds());
    }

    @Test
    @Tag("cores:8")
    void schedulesWithSqsQueuesKeepEveryPromise() {
        int threads = Runtime.getRuntime().availableProcessors();
        Campaign.Result result =
                Campaign.run(Extras.FIRST_SQS_SEED, Extras.FIRST_SQS_SEED + WITH_SQS - 1, threads, false);

        assertThat(result.failures().values()).isEmpty();
        assertThat(result.reached().keySet()).containsAll(Situation.ofSqs());
    }

    @Test
    void aSeedGivesTheSameHistoryEveryTimeTracedOrNot() {
        Set<Long> digests = new HashSet<>();
        for (long seed : firstSeeds(30, 5)) {
            long digest = Schedule.run(seed, null).digest();

            assertThat(Schedule.run(seed, _ -> {}).digest()).as("seed %d", seed).isEqualTo(digest);
            assertThat(digests.add(digest)).isTrue();
        }
    }

    /** The order of {@code Set.of} and of identity hashes differs only between processes. */
    @Test
    void anotherProcessReplaysTheSameHistory() throws IOException {
        String java = System.getProperty("java.home") + "/bin/java";
        for (long seed : firstSeeds(4, 2)) {
            Process replay = new ProcessBuilder(
                            java,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Campaign.class.getName(),
                            "--seed",
                            "" + seed)
                    .redirectErrorStream(true)
                    .start();

            assertThat(replay.inputReader().readAllLines().getLast())
                    .contains("%016x".formatted(Schedule.run(seed, null).digest()));
        }
    }

    private static long[] firstSeeds(int usual, int withFrontEnds) {
        long first = Extras.FIRST_FRONT_END_SEED;
        return LongStream.concat(LongStream.rangeClosed(1, usual), LongStream.range(first, first + withFrontEnds))
                .toArray();
    }
}
