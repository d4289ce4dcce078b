package quire.storage.checkpoint;

import java.util.Set;

/**
 * What the next checkpoint is to do towards a new pair of {@link CheckpointFiles}.
 *
 * @param mayFinish whether it names all the data files, so that it can be the new pair's first
 * @param isGradual whether it may leave some replicas' whole states to later checkpoints
 * @param carried the keys of the replicas whose states the new pair has already, as of the last checkpoint
 */
record Renewal(boolean mayFinish, boolean isGradual, Set<Integer> carried) {
    static final Renewal NONE = new Renewal(false, false, Set.of());
    static final Renewal AT_ONCE = new Renewal(true, false, Set.of());
    static final Renewal BEGIN = new Renewal(true, true, Set.of());
}
