/**
 * Consumer groups: Kafka's group coordinator library, embedded over Quire's journals.
 *
 * <p>Groups are hashed to shards, which are the partitions of an internal topic. The node that leads a shard's journal
 * coordinates its groups. This package gives the library a log ({@link quire.groups.log}), a view of the catalog
 * ({@link quire.groups.CatalogFeed}), its elections ({@link quire.groups.Shards}) and its thread ({@link
 * quire.groups.scheduling}). It bounds what tenants make it hold ({@link quire.groups.limits}), and keeps a deposed node's
 * answers from reaching clients. To follow a request, start at {@link quire.groups.Coordinator}.
 *
 * <p>It touches the node only through {@link quire.broker.Broker}, and no package outside it touches the library.
 */
package quire.groups;
