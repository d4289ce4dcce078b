package quire.model;

/**
 * How near a disk is to full, as one number that replicas can pass on and compare. A positive one other than {@link
 * #AMPLE} says that space is scarce, and how many bytes are left for tenants' messages.
 */
public final class Headroom {
    public static final long AMPLE = Long.MAX_VALUE;

    /** What is left is for consumer groups and for freeing space. */
    public static final long FULL = 0;

    /** What is left is for freeing space alone. */
    public static final long EXHAUSTED = -1;

    private Headroom() {}
}
