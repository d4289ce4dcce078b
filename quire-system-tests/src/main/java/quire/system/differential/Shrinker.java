package quire.system.differential;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.system.differential.PlayResult.Differed;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.sequence.RestartStep;
import quire.system.differential.sequence.SequenceStep;

/**
 * Takes steps out of a sequence for as long as it still shows the same kind of mismatch. Playing many sequences takes
 * little longer than playing one, so it tries many cuts at once.
 */
final class Shrinker {
    private static final int CUTS_AT_ONCE = 24;
    private static final int COPIES = 6;

    private final Function<List<List<SequenceStep>>, List<PlayResult>> play;
    private final long deadlineNanos;
    private Differed best;

    /** @param play plays sequences that have the same restarts */
    Shrinker(Function<List<List<SequenceStep>>, List<PlayResult>> play, Differed found, Duration limit) {
        this.play = play;
        this.best = found;
        this.deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /** Whether two more of a few copies show it. */
    boolean recurs() {
        return attempt(Collections.nCopies(COPIES, best.steps())).size() >= 2;
    }

    Differed shrink() {
        // Restarts make every attempt slow, so it first tries without any, and then with only the quickest kind.
        if (!indexesOf(RestartStep.class).isEmpty()) {
            attemptCopies(without(best.steps(), Set.copyOf(indexesOf(RestartStep.class))));
        }
        List<SequenceStep> quickest = best.steps().stream()
                .map(step -> step instanceof RestartStep ? RestartStep.CRASH : step)
                .toList();
        if (!quickest.equals(best.steps())) {
            attemptCopies(quickest);
        }
        cutWholeApis();
        for (int restart : indexesOf(RestartStep.class).reversed()) {
            attemptCopies(without(best.steps(), Set.of(restart)));
        }
        int pieces = CUTS_AT_ONCE;
        while (hasTime()) {
            List<Integer> requests = indexesOf(RequestStep.class);
            int size = requests.size();
            int count = Math.min(pieces, size);
            cut(IntStream.range(0, count)
                    .mapToObj(i -> Set.copyOf(requests.subList(i * size / count, (i + 1) * size / count)))
                    .toList());
            if (indexesOf(RequestStep.class).size() == size) {
                if (count == size) {
                    break;
                }
                pieces *= 2;
            }
        }
        return best;
    }

    private void cutWholeApis() {
        List<SequenceStep> steps = best.steps();
        cut(List.copyOf(indexesOf(RequestStep.class).stream()
                .collect(Collectors.groupingBy(i -> ((RequestStep) steps.get(i)).api(), Collectors.toSet()))
                .values()));
    }

    private void attemptCopies(List<SequenceStep> candidate) {
        if (hasTime()) {
            attempt(Collections.nCopies(COPIES, candidate));
        }
    }

    private List<Integer> indexesOf(Class<? extends SequenceStep> kind) {
        List<SequenceStep> steps = best.steps();
        return IntStream.range(0, steps.size())
                .filter(i -> kind.isInstance(steps.get(i)))
                .boxed()
                .toList();
    }

    /** First finds the cuts that are harmless singly, and then how many of those can be made together. */
    private void cut(List<Set<Integer>> cuts) {
        if (!hasTime()) {
            return;
        }
        List<SequenceStep> steps = best.steps();
        List<List<SequenceStep>> combined = new ArrayList<>();
        Set<Integer> union = new HashSet<>();
        for (int harmless :
                attempt(cuts.stream().map(cut -> without(steps, cut)).toList())) {
            union.addAll(cuts.get(harmless));
            combined.add(without(steps, union));
        }
        if (combined.size() > 1) {
            attempt(combined);
        }
    }

    /** Keeps the shortest that shows the mismatch, and returns the indexes of all that do. */
    private List<Integer> attempt(List<List<SequenceStep>> candidates) {
        List<Integer> showing = new ArrayList<>();
        List<PlayResult> results = candidates.isEmpty() ? List.of() : play.apply(candidates);
        for (int i = 0; i < results.size(); i++) {
            if (results.get(i) instanceof Differed again
                    && again.mismatch().kind().equals(best.mismatch().kind())) {
                showing.add(i);
                best = again.steps().size() <= best.steps().size() ? again : best;
            }
        }
        return showing;
    }

    private static List<SequenceStep> without(List<SequenceStep> steps, Set<Integer> cut) {
        return IntStream.range(0, steps.size())
                .filter(i -> !cut.contains(i))
                .mapToObj(steps::get)
                .toList();
    }

    private boolean hasTime() {
        return System.nanoTime() - deadlineNanos < 0;
    }
}
