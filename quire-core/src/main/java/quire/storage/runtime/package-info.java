/**
 * Runs a store's tasks on the threads that it was given, stops them all at the first failure, and counts what they
 * do.
 *
 * <p>Uses no other sub-package of storage.
 */
package quire.storage.runtime;
