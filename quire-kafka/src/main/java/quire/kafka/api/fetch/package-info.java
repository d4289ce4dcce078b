/**
 * The read path: long polls and fetch sessions.
 *
 * <p>A connection has one {@link quire.kafka.api.fetch.FetchSession} of {@link quire.kafka.api.fetch.FetchCursor}s, which outlive each
 * request. A cursor that has caught up is looked at again only when the engine reports news of its partition, so the
 * cost of a fetch follows the partitions that changed, not those that it covers. All of it belongs to the connection's
 * loop, except the entry points marked for the engine's thread.
 *
 * <p>Each request is a {@code Poll}, which decides when to answer. Its {@code Draft} decides what to say of each
 * partition, and its {@code FetchRecordCollector} gathers the records. Partitions are served in the order of the session's queue, to whose
 * front come those that were passed over. Last, a {@code LeadershipWait} shows that this node hadn't been deposed.
 */
package quire.kafka.api.fetch;
