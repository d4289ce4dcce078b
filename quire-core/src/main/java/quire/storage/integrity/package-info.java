/**
 * Looks for damage, rebuilds a damaged index, and reports the batches that must be copied from another replica.
 *
 * <p>Uses {@code replica} and what lies below it. It is the background thread's.
 */
package quire.storage.integrity;
