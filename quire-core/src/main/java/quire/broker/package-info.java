/**
 * One node's engine: it follows the controller, leads and follows journals, admits writes and serves reads.
 *
 * <p>All its state belongs to one thread, which never blocks. Sockets, the clock and threads are handed to it, so the
 * simulator runs it unchanged. {@link quire.broker.Broker} is what the front end sees of it.
 *
 * <p>Start at {@code Engine}. Its {@code HostedJournals} are each a {@code HostedJournal}, in one of two roles.
 *
 * <pre>
 * leading      Leadership, WritePath, Window, SpaceAdmission, Retention; LeadershipView and BacklogReads for readers
 * following    Following, CatchUp
 * either       Repairs, RangePuller and CopySource, for copying between replicas
 * controller   MetadataFeed, Heartbeat, AdminCalls, ProducerIds
 * operators    Telemetry, Timeline, Readiness
 * </pre>
 */
package quire.broker;
