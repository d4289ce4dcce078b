package quire.controller;

import java.util.ArrayList;
import java.util.List;
import quire.controller.ControlMessage.Pong;
import quire.controller.ControlMessage.Yield;

/** Everything that moves journals by choice, as opposed to {@link Elections}, which moves them because it must. */
final class Balancing {
    private final JournalWeights weights = new JournalWeights();
    private final Homecoming homecoming;
    private final LeaderBalancer leaders;
    private final ReplicaMover mover;

    Balancing(FailureDetector detector) {
        this.homecoming = new Homecoming(detector, weights);
        this.leaders = new LeaderBalancer(detector, weights);
        this.mover = new ReplicaMover(detector);
    }

    void report(int node, Pong pong) {
        weights.report(node, pong.loads());
    }

    /** Called about once a second. Returns the leaders to ask to step aside. */
    List<Yield> plan(Draft draft) {
        weights.sample(draft.journals());
        List<Yield> yields = new ArrayList<>(mover.advance(draft));
        homecoming.review(draft);
        yields.addAll(homecoming.handovers(draft.topology()));
        if (homecoming.isCalm()) {
            leaders.plan(draft);
        }
        return yields;
    }
}
