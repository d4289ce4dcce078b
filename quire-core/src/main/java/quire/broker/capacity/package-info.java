/**
 * Whether there is room for a tenant's batch: under its own limit for the whole cluster ({@code StoredBytesQuota}), and
 * on disks that are nearly full ({@code QuietReserve}). Both count only for a tenant that is writing, and then only when
 * the answer could have changed. {@code ArchivePace} slows a tenant that starts too many producers.
 *
 * <p>It uses no other broker sub-package, and belongs to the engine thread.
 */
package quire.broker.capacity;
