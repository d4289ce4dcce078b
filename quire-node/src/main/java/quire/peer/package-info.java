/**
 * Carries messages between nodes: one connection for each pair of nodes and each lane, shared by all their journals.
 *
 * <p>The lanes for bulk bytes are paced by the {@code Shaper}.
 *
 * <p>It runs on the engine's event loop, so replication needs no hand-off between threads. It promises nothing about
 * delivery; the state machines repeat what matters.
 */
package quire.peer;
