/**
 * The store as a whole: {@link quire.storage.logstore.LogStore} for a running node, and {@link
 * quire.storage.logstore.StoreInspector} for a stopped one.
 *
 * <p>Only this package knows all the parts, and none of them uses it.
 */
package quire.storage.logstore;
