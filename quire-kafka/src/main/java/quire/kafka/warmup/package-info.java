/**
 * Runs the front end's code before any client depends on it.
 *
 * <p>It is given nothing of the node: its server, its broker and its clients are all its own, and are gone when it ends.
 */
package quire.kafka.warmup;
