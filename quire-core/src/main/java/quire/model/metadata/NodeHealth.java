package quire.model.metadata;

import quire.model.codec.Coded;

/** The controller's one verdict on a node. A late node sheds hot partitions; only a faulty or silent one loses its journals. */
public enum NodeHealth implements Coded {
    HEALTHY(0),
    /** It keeps up with less than a full share, and is given more by trial. */
    LIMITED(1),
    /** It has lastingly been later than its peers, and hot partitions are leaving it. */
    SATURATED(2),
    /** It is late, and its load has nowhere to go. */
    OVERLOADED(3),
    /** It is demoted. Its {@link NodeCondition} says why. */
    FAULTY(4),
    /** It is fenced. */
    SILENT(5);

    private final int code;

    NodeHealth(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether the node works, but has more to do than it can do in time. */
    public boolean isLate() {
        return this == SATURATED || this == OVERLOADED;
    }
}
