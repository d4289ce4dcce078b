package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;

/**
 * Says which moves are worth making. It takes a node that has long been far from its share, and a clear gain, to start
 * a round of moves. The round then also mends what is nearly as bad, which chance would otherwise push over the line
 * one node at a time, for ever.
 */
final class Outliers {
    /** In shares: the least and the most that a node may carry, and by how much a move must win. */
    private record Standard(double least, double most, double margin) {}

    private static final Standard TO_START = new Standard(0.65, 1.25, 0.2);
    private static final Standard TO_GO_ON = new Standard(0.84, 1.16, 0.12);

    /** A second counts in full only this far over the line. The nearer, the likelier that it is chance. */
    private static final double FAR = 0.25;

    private final int patienceSeconds;
    private final Int2DoubleOpenHashMap secondsOut = new Int2DoubleOpenHashMap();

    Outliers(int patienceSeconds) {
        this.patienceSeconds = patienceSeconds;
    }

    /** Called once a second. Returns whether there are any. */
    boolean observe(Spread spread) {
        secondsOut.keySet().retainAll(spread.nodes());
        for (int node : spread.nodes()) {
            double excess = Math.max(TO_START.least() - spread.on(node), spread.on(node) - TO_START.most());
            if (excess > 0) {
                secondsOut.put(node, Math.min(secondsOut.get(node) + Math.min(1, excess / FAR), patienceSeconds));
            } else {
                secondsOut.remove(node);
            }
        }
        return spread.nodes().stream().anyMatch(this::isOut);
    }

    boolean justify(double weight, int from, int to, Spread spread, boolean started) {
        Standard standard = started ? TO_GO_ON : TO_START;
        boolean tooMuch = spread.on(from) > standard.most() && (started || isOut(from));
        boolean tooLittle = spread.on(to) < standard.least() && (started || isOut(to));
        return (tooMuch || tooLittle) && spread.margin(weight, from, to) > standard.margin();
    }

    private boolean isOut(int node) {
        return secondsOut.get(node) >= patienceSeconds;
    }
}
