/**
 * A shard's records in its journal. Only the library holds their values in memory. {@link quire.groups.log.ShardIndex}
 * knows where each key's last value is, and both loading and compaction read those from the log.
 */
package quire.groups.log;
