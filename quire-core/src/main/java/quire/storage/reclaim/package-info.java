/**
 * Measures the disk's space and frees it, by retiring data files and copying their live batches into new ones. It
 * also gets deleted topics off the disk.
 *
 * <p>Uses {@code log} and what lies below it. Of replicas it is told only which batches are live. Start at {@link
 * quire.storage.reclaim.Reclaimer}. The work is the background thread's.
 */
package quire.storage.reclaim;
