package quire.http.report;

import java.util.List;

/**
 * {@code /api/usage}: one node's share of the bills. Traffic and stored bytes are those of the journals that it leads, whichever node served it.
 * The last few seconds' reads and requests may be missing, unless every node has been told to save them first.
 *
 * @param former the bills of tenants whose names have been given to others, each named like {@code acme~3f9}
 * @param journals whose traffic this is. The sum over all nodes is right if it has each journal exactly once.
 * @param stale whether no controller answered it, so that it may not know whose a name is now
 */
public record UsageReport(int node, List<Usage> tenants, List<Usage> former, List<Integer> journals, boolean stale) {}
