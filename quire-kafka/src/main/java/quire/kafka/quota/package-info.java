/**
 * Counts what each tenant uses on this node, and says when it has had enough.
 *
 * <p>Everything is worked out when a request comes, so an idle tenant costs no timer. While the catalog has never had a
 * tenant's row, nothing is counted at all. The quota on partitions is the controller's to enforce, and those on groups are the coordinator's.
 */
package quire.kafka.quota;
