package quire.system.differential.sequence;

/**
 * Restarts every node. Kafka's one node reloads all its groups and raises all its epochs when it restarts, so each kind
 * must do as much to Quire.
 */
public enum RestartStep implements SequenceStep {
    /** Kills all nodes at once. */
    CRASH,
    /** Stops each node in turn, so that it hands over. */
    ROLLING_STOPS,
    /** Kills each node in turn, so that the others take over. */
    ROLLING_KILLS,
    /** The same, but the last stays down until the next restart, so that others lead and coordinate in its place. */
    ROLLING_KILLS_LEAVING_ONE_DOWN;

    static final String WORD = "restart ";

    static RestartStep parse(String line) {
        return valueOf(line.substring(WORD.length()).strip());
    }

    @Override
    public String toString() {
        return WORD + name();
    }
}
