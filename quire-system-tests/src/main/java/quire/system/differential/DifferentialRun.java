package quire.system.differential;

import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.PlayResult.Differed;
import quire.system.differential.sequence.RestartStep;
import quire.system.differential.sequence.SequenceGenerator;
import quire.system.differential.sequence.SequenceStep;

/** Plays rounds of sequences against Kafka and Quire, and reports what differs. */
final class DifferentialRun implements AutoCloseable {
    private static final int SEQUENCES_IN_A_ROUND = 24;
    /** With TLS, more at once would take so long that members' sessions ended. */
    private static final int TENANTS_IN_A_ROUND = 12;

    private static final int RESTARTS_IN_A_ROUND = 2;
    private static final Comparator<Differed> EASIEST_FIRST = Comparator.comparing(Differed::doubtful)
            .thenComparing(found -> found.steps().size());

    private final ServicePair services;
    private final int sequencesInARound;
    private final Duration shrinkLimit;
    private final PrintStream out;
    private final Coverage coverage = new Coverage();
    private final List<String> differences = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private Map<ApiKeys, List<Integer>> advertised = Map.of();
    private int played;
    private int inconclusive;

    /** @param shrinkLimit for all of a round's differences together */
    DifferentialRun(Path directory, boolean asTenants, Duration shrinkLimit, PrintStream out) {
        this.services = new ServicePair(directory, asTenants);
        this.sequencesInARound = asTenants ? TENANTS_IN_A_ROUND : SEQUENCES_IN_A_ROUND;
        this.shrinkLimit = shrinkLimit;
        this.out = out;
    }

    void start() {
        services.start();
        advertised = services.advertised();
    }

    /** The seed decides the requests and the restarts; not the timing, nor where Quire puts things. */
    void playRound(long seed) {
        var generator = new SequenceGenerator(seed, advertised);
        playRound(
                seed,
                Stream.generate(generator::restart).limit(RESTARTS_IN_A_ROUND).toList());
    }

    void playRound(long seed, List<RestartStep> restarts) {
        var generator = new SequenceGenerator(seed, advertised);
        play(
                "seed " + seed + " " + restarts,
                Stream.generate(() -> generator.sequence(restarts))
                        .limit(sequencesInARound)
                        .toList());
        compareTransactions(seed);
    }

    private void compareTransactions(long seed) {
        List<List<String>> sides = services.playTransactions(seed, coverage);
        int line = Arrays.mismatch(sides.getFirst().toArray(), sides.getLast().toArray());
        if (line >= 0) {
            String report = "# The transactions of seed %d differ.%n%s%n  Kafka: %s%n  Quire: %s"
                    .formatted(
                            seed,
                            String.join("\n", sides.getFirst().subList(0, line)),
                            sides.getFirst().get(line),
                            sides.getLast().get(line));
            differences.add(report);
            out.println(report);
        }
    }

    /** Plays many copies, since a difference may rest on a race, or on two partitions having the same leader. */
    void replay(List<SequenceStep> steps) {
        play("replay", Collections.nCopies(sequencesInARound, steps));
    }

    private void play(String title, List<List<SequenceStep>> sequences) {
        List<PlayResult> results = services.play(sequences, coverage);
        played += results.size();
        inconclusive += Collections.frequency(results, new PlayResult.Interrupted());
        Map<String, List<Differed>> kinds = new LinkedHashMap<>();
        for (PlayResult result : results) {
            if (result instanceof Differed differed) {
                kinds.computeIfAbsent(differed.mismatch().kind(), _ -> new ArrayList<>())
                        .add(differed);
            }
        }
        out.printf(
                "%4d s  %s: %d of %d sequences agreed; %d requests and %d moves so far%n",
                elapsed().toSeconds(),
                title,
                Collections.frequency(results, new PlayResult.Agreed()),
                results.size(),
                coverage.requests(),
                coverage.moves());
        // They often have one cause, so the time goes first to the one that is easiest to shrink.
        Duration deadline = elapsed().plus(shrinkLimit);
        kinds.values().stream()
                .map(alike -> alike.stream().sorted(EASIEST_FIRST).toList())
                .sorted(Comparator.comparing(List::getFirst, EASIEST_FIRST))
                .forEachOrdered(alike -> investigate(alike, deadline.minus(elapsed())));
    }

    private void investigate(List<Differed> alike, Duration limit) {
        Differed shortest = alike.getFirst();
        var shrinker = new Shrinker(candidates -> services.play(candidates, new Coverage()), shortest, limit);

        out.println("Found: " + shortest.mismatch());
        if (shortest.doubtful() && !shrinker.recurs()) {
            inconclusive += alike.size();
            out.println("Timing could explain this, and it didn't happen again.");
            return;
        }
        Differed shrunk = shrinker.shrink();
        String report = "%s%n%s"
                .formatted(shrunk.mismatch().toString().replaceAll("(?m)^", "# "), SequenceStep.print(shrunk.steps()));
        differences.add(report);
        out.printf(
                "%n# A difference, in %d sequences. To see it again, give these lines to --replay.%n%s%n",
                alike.size(), report);
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Each with a sequence that shows it. */
    List<String> differences() {
        return List.copyOf(differences);
    }

    /** The advertised versions that no request has been compared in. */
    List<String> notCovered() {
        return coverage.notCompared(advertised);
    }

    /** If most sequences end with no verdict, or no partition has moved, that is a finding too. */
    boolean isConclusive() {
        return 2 * inconclusive < played && coverage.moves() > 0;
    }

    String summary() {
        return "%d requests and %d moves in %d sequences, of which %d had no verdict. %d differences. Listed ones met: %s"
                .formatted(
                        coverage.requests(),
                        coverage.moves(),
                        played,
                        inconclusive,
                        differences.size(),
                        coverage.listed());
    }

    @Override
    public void close() {
        services.close();
    }
}
