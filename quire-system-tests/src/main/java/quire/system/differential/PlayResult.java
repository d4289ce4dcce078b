package quire.system.differential;

import java.util.List;
import quire.system.differential.sequence.SequenceStep;

/** How a sequence ended. */
sealed interface PlayResult {
    record Agreed() implements PlayResult {}

    /** Quire moved a leader or a coordinator of its own accord, and rightly refused a request that was under way. */
    record Interrupted() implements PlayResult {}

    /**
     * @param doubtful whether timing alone could explain it, so that it counts only if it happens again: a member may
     *     have timed out, or been overtaken on its own connection, or a node may have been too busy to answer
     */
    record Differed(List<SequenceStep> steps, Mismatch mismatch, boolean doubtful) implements PlayResult {}
}
