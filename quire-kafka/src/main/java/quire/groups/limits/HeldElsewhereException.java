package quire.groups.limits;

import quire.feature.quotas.Held;
import quire.model.metadata.Quota;

/** The cause of a refusal that is right only if other nodes hold more of a quota than this node has left for them. */
public final class HeldElsewhereException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Quota quota;
    private final long left;

    HeldElsewhereException(Quota quota, long left) {
        super(null, null, false, false);
        this.quota = quota;
        this.left = left;
    }

    public boolean isBorneOutBy(Held elsewhere) {
        return elsewhere.of(quota) > left;
    }
}
