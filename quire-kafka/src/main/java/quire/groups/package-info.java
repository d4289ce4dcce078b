/**
 * Consumer groups: Kafka's group coordinator library, embedded over Quire's journals.
 *
 * <p>Groups are hashed to shards, which are the partitions of an internal topic. The node that leads a shard's journal
 * coordinates its groups. Requests arrive in {@link quire.groups.api}, and reach the library through
 * {@link quire.groups.coordinator}. That gives it a log ({@link quire.groups.log}) and its thread
 * ({@link quire.groups.scheduling}), and bounds what tenants make it hold ({@link quire.groups.limits}).
 *
 * <p>It touches the node only through {@link quire.broker.Broker}, and no package outside it touches the library.
 */
package quire.groups;
