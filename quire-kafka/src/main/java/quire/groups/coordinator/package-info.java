/**
 * Hosts Kafka's group coordinator library: it gives the library a view of the catalog ({@code CatalogFeed}) and its
 * elections ({@code Shards}), and keeps a deposed node's answers from reaching clients. Start at {@code Coordinator}.
 *
 * <p>It may use {@code log}, {@code limits} and {@code scheduling}, but not {@code api}. The state of groups belongs to
 * the library's one thread.
 */
package quire.groups.coordinator;
