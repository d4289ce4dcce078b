/**
 * Decides who leads each journal, and who is in its in-sync set.
 *
 * <p>Uses {@code commit} and {@code membership}, and knows of load only through {@code LeadershipLoad}. Changes journals'
 * rows and never reads the catalog, so a failover's work can't grow with the number of partitions.
 * Called only on the controller's thread.
 */
package quire.controller.election;
