package quire.http.report;

import java.util.SortedMap;

/**
 * What a tenant uses of its quotas just now, or one node's part of that.
 *
 * @param use by the quota's key. A rate is that of the last few seconds, and a quota for each node has the busiest node's.
 * @param complete false if some node or journal didn't answer, so that figures may be too low
 */
public record QuotaUse(SortedMap<String, Long> use, boolean complete) {}
