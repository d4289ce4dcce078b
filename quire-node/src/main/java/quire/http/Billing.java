package quire.http;

import java.util.function.Predicate;
import quire.feature.usage.UsageStatement;

/** A node's part in tenants' bills. */
public interface Billing {
    /** Whether a journal has all the usage that an earlier release left on this node's disk. */
    boolean isCarriedOver();

    /** Returns whether a journal has all that the node has served. It may wait seconds, so not for the port's thread. */
    boolean save();

    /** Of the journals that the node leads. It may wait too. */
    UsageStatement statement(Predicate<String> isTenantWanted);
}
