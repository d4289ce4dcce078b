package quire.controller.balance;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;

/**
 * The nodes that are far from their share, and for how long. One that has been found out stays so until it is well
 * within the limits, or chance would push it over them again.
 */
final class ImbalanceTracker {
    /** The least and the most that a node may carry, in shares. */
    record Band(double least, double most) {
        double excess(double shares) {
            return Math.max(least - shares, shares - most);
        }
    }

    private final Band tolerated;
    private final Band wanted;
    private final int patienceSeconds;
    private final Int2DoubleOpenHashMap secondsOut = new Int2DoubleOpenHashMap();

    ImbalanceTracker(Band tolerated, Band wanted, int patienceSeconds) {
        this.tolerated = tolerated;
        this.wanted = wanted;
        this.patienceSeconds = patienceSeconds;
    }

    /** Called once a second. Returns whether there are any. */
    boolean observe(LoadDistribution load) {
        secondsOut.keySet().retainAll(load.nodes());
        for (int node : load.nodes()) {
            double excess = (isOut(node) ? wanted : tolerated).excess(load.on(node));
            if (excess <= 0) {
                secondsOut.remove(node);
            } else if (load.on(node) > 1 && load.isReduced(node) && !isOut(node)) {
                // It took lasting evidence to reduce its share.
                secondsOut.put(node, patienceSeconds);
            } else {
                // The nearer it is to the limit, the likelier that this is chance, and the less there is to gain.
                secondsOut.addTo(node, Math.min(1, excess / (tolerated.most() - 1)));
            }
        }
        return load.nodes().stream().anyMatch(this::isOut);
    }

    boolean isOut(int node) {
        return secondsOut.get(node) >= patienceSeconds;
    }

    /** For how long a move from one node to the other has been called for, or 0 if it isn't. */
    double secondsInNeed(int from, int to, LoadDistribution load) {
        return Math.max(
                isOut(from) && load.on(from) > wanted.most() ? secondsOut.get(from) : 0,
                isOut(to) && load.on(to) < wanted.least() ? secondsOut.get(to) : 0);
    }

    /** Whether either node is short of what is wanted, though it may be tolerated. */
    boolean couldUse(int from, int to, LoadDistribution load) {
        return load.on(from) > wanted.most() || load.on(to) < wanted.least();
    }
}
