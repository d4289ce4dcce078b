package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;

/**
 * The nodes that are far from their share, and for how long. One that has been found out stays so until it is well
 * within the limits, or chance would push it over them again.
 */
final class Outliers {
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

    Outliers(Band tolerated, Band wanted, int patienceSeconds) {
        this.tolerated = tolerated;
        this.wanted = wanted;
        this.patienceSeconds = patienceSeconds;
    }

    /** Called once a second. Returns whether there are any. */
    boolean observe(Spread spread) {
        secondsOut.keySet().retainAll(spread.nodes());
        for (int node : spread.nodes()) {
            double excess = (isOut(node) ? wanted : tolerated).excess(spread.on(node));
            if (excess <= 0) {
                secondsOut.remove(node);
            } else if (spread.on(node) > 1 && spread.isReduced(node) && !isOut(node)) {
                // It took lasting evidence to reduce its share.
                secondsOut.put(node, patienceSeconds);
            } else {
                // The nearer it is to the limit, the likelier that this is chance, and the less there is to gain.
                secondsOut.addTo(node, Math.min(1, excess / (tolerated.most() - 1)));
            }
        }
        return spread.nodes().stream().anyMatch(this::isOut);
    }

    boolean isOut(int node) {
        return secondsOut.get(node) >= patienceSeconds;
    }

    /** For how long a move from one node to the other has been called for, or 0 if it isn't. */
    double secondsInNeed(int from, int to, Spread spread) {
        return Math.max(
                isOut(from) && spread.on(from) > wanted.most() ? secondsOut.get(from) : 0,
                isOut(to) && spread.on(to) < wanted.least() ? secondsOut.get(to) : 0);
    }

    /** Whether either node is short of what is wanted, though it may be tolerated. */
    boolean couldUse(int from, int to, Spread spread) {
        return spread.on(from) > wanted.most() || spread.on(to) < wanted.least();
    }
}
