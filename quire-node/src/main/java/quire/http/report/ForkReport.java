package quire.http.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.controller.recovery.Fork;
import quire.http.ApiException;

/**
 * The partitions for which the active controller waits until an operator keeps a side: {@code /api/controller/forks}.
 *
 * @param digest changes whenever they do, so that a choice can say what it was made among
 */
public record ForkReport(List<Fork> forks, int digest) {
    private static final int NAMED_IN_STATUS = 3;

    public static ForkReport of(List<Fork> forks) {
        return new ForkReport(forks, forks.hashCode());
    }

    /** A few lines, however many there are. */
    static List<String> summaryOf(List<Fork> forks) {
        if (forks.isEmpty()) {
            return List.of();
        }
        String demand = "nothing is served until you keep one history of %s; see `quire controller keep-side`"
                .formatted(
                        forks.size() == 1 ? forks.getFirst().partition() : "each of " + forks.size() + " partitions");
        return Stream.concat(
                        Stream.of(demand),
                        forks.stream()
                                .limit(NAMED_IN_STATUS)
                                .map(fork -> fork.partition() + " has forked: " + fork.describeSides("; ")))
                .toList();
    }

    /** @param partition null for all */
    public List<Fork> named(@Nullable String partition) {
        List<Fork> found = forks.stream()
                .filter(fork -> partition == null || fork.partition().equals(partition))
                .toList();
        if (found.isEmpty()) {
            throw new ApiException(
                    ApiException.NOT_FOUND,
                    partition == null
                            ? "no partition waits for a side to be kept"
                            : partition + " doesn't wait for a side to be kept");
        }
        return found;
    }

    /** The side with that number, from 1, by partition. */
    public Map<Long, Fork.Side> sides(int number, @Nullable String partition) {
        Map<Long, Fork.Side> sides = new HashMap<>();
        for (Fork fork : named(partition)) {
            if (number < 1 || number > fork.sides().size()) {
                throw new ApiException(ApiException.BAD_REQUEST, fork.partition() + " has no side " + number);
            }
            sides.put(fork.partitionId(), fork.sides().get(number - 1));
        }
        return sides;
    }
}
