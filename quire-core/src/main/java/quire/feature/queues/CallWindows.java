package quire.feature.queues;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that one tenant's SQS requests have on their way to or from one leader. The tenant's queues take turns. One that has
 * less than an equal share may overdraw the window, so that a queue whose requests are stuck holds up no other.
 */
final class CallWindows {
    private static final int WINDOW_WEIGHT = 64;
    private static final int OVERDRAWN_WEIGHT = 2 * WINDOW_WEIGHT;

    /** So many bytes of a send or a reply weigh 1. */
    private static final int BYTES_PER_WEIGHT = 64 << 10;

    record Path(String tenant, int node, boolean isSend) {}

    /** One request's part of a window. */
    static final class Place {
        private final Window window;
        private final Share share;
        private int weight;

        private Place(Window window, Share share, int weight) {
            this.window = window;
            this.share = share;
            this.weight = weight;
            window.weight += weight;
            share.weight += weight;
        }

        void noteReply(int bytes) {
            window.replyWeight = Math.max(weightOf(bytes), Math.ceilDiv(window.replyWeight, 2));
        }

        /** A second call does nothing. */
        void release() {
            if (weight > 0) {
                window.weight -= weight;
                share.weight -= weight;
                weight = 0;
                window.forgetIfUnused(share);
                window.giveTurns();
            }
        }
    }

    /** One queue's. */
    private static final class Share {
        final long partitionId;
        final ArrayDeque<Runnable> line = new ArrayDeque<>(0);
        int weight;

        Share(long partitionId) {
            this.partitionId = partitionId;
        }
    }

    private final class Window {
        final Path path;

        /** In the order of their turns. */
        final SequencedMap<Long, Share> shares = new LinkedHashMap<>(2);

        int weight;

        /** What a receive is expected to bring. It starts at the most, and follows the replies, up at once and down by halves. */
        int replyWeight = weightOf(1 << 20);

        Window(Path path) {
            this.path = path;
        }

        boolean admits(Share share) {
            return weight < WINDOW_WEIGHT
                    || (weight < OVERDRAWN_WEIGHT && (long) share.weight * shares.size() < WINDOW_WEIGHT);
        }

        void giveTurns() {
            while (weight < OVERDRAWN_WEIGHT && nextInTurn() instanceof Share share) {
                shares.putLast(share.partitionId, share);
                share.line.remove().run();
                forgetIfUnused(share);
            }
            if (shares.isEmpty()) {
                windows.remove(path, this);
            }
        }

        private @Nullable Share nextInTurn() {
            for (Share share : shares.values()) {
                if (!share.line.isEmpty() && admits(share)) {
                    return share;
                }
            }
            return null;
        }

        void forgetIfUnused(Share share) {
            if (share.weight == 0 && share.line.isEmpty()) {
                shares.remove(share.partitionId, share);
            }
        }
    }

    private final Map<Path, Window> windows = new HashMap<>();

    private static int weightOf(int bytes) {
        return Math.ceilDiv(bytes, BYTES_PER_WEIGHT);
    }

    /**
     * @param sendBytes ignored for a receive
     * @param askAgain is run once it is the request's turn, if it gets no place now
     */
    @Nullable
    Place enter(Path path, long partitionId, int sendBytes, Runnable askAgain) {
        Window window = windows.computeIfAbsent(path, Window::new);
        Share share = window.shares.computeIfAbsent(partitionId, Share::new);
        if (window.admits(share)) {
            return new Place(window, share, path.isSend ? weightOf(sendBytes) : window.replyWeight);
        }
        share.line.add(askAgain);
        return null;
    }
}
