package quire.partition;

import java.util.ArrayList;
import java.util.List;
import quire.model.ForgottenStretch;

/** Keeps a partition's list of {@link ForgottenStretch}es short, without losing track of a producer whose messages are retained. */
final class ForgottenStretches {
    static final int MAX_KEPT = 8;

    /** A stretch of so many offsets is quick to search, so it is worth searching for a retry that no default allows. */
    static final int SHORT_OFFSETS = 4096;

    private ForgottenStretches() {}

    /** A partition forgets its producers in the order in which they last wrote, so the list is in the order of offsets. Only the first can be old. */
    static List<ForgottenStretch> with(
            List<ForgottenStretch> before, long producerId, ProducerHistory forgotten, long nowMillis) {
        List<ForgottenStretch> stretches = new ArrayList<>(before);
        stretches.add(new ForgottenStretch(
                forgotten.latestOffset(),
                forgotten.endOffset(),
                producerId,
                producerId,
                forgotten.timeMillis(),
                forgotten.run() >= forgotten.nextSequence()
                        ? ForgottenStretch.Resumed.NONE
                        : new ForgottenStretch.Resumed(producerId, producerId, forgotten.run()),
                forgotten.maxTimestamp(),
                false,
                List.of(forgotten.withLatestOnly().toHandOff(producerId, forgotten.timeMillis()))));
        List<ForgottenStretch> old = new ArrayList<>();
        while (!stretches.isEmpty() && isOld(stretches.getFirst(), nowMillis)) {
            old.add(stretches.removeFirst());
        }
        if (stretches.size() > MAX_KEPT) {
            int closest = closestPair(stretches);
            if (lengthOfPair(stretches, closest) > SHORT_OFFSETS
                    && nowMillis - stretches.getFirst().timeMillis() > ProducerEviction.RETRY_MILLIS) {
                old.add(stretches.removeFirst());
            } else {
                ForgottenStretch next = stretches.remove(closest + 1);
                stretches.set(closest, stretches.get(closest).joinedTo(next));
            }
        }
        old.stream().reduce(ForgottenStretch::joinedTo).ifPresent(joined -> stretches.addFirst(joined.asOld()));
        return List.copyOf(stretches);
    }

    static boolean isOld(ForgottenStretch stretch, long nowMillis) {
        return stretch.isOld() || nowMillis - stretch.timeMillis() >= ProducerEviction.LIFETIME_MILLIS;
    }

    private static int closestPair(List<ForgottenStretch> stretches) {
        int closest = 0;
        for (int i = 1; i < stretches.size() - 1; i++) {
            if (lengthOfPair(stretches, i) < lengthOfPair(stretches, closest)) {
                closest = i;
            }
        }
        return closest;
    }

    private static long lengthOfPair(List<ForgottenStretch> stretches, int first) {
        return stretches.get(first + 1).endOffset() - stretches.get(first).startOffset();
    }
}
