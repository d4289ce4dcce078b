/**
 * Clients that misbehave on purpose, for tests and benchmarks of clusters on this machine. {@link
 * quire.system.hostile.StrangerFlood} repeats a {@link quire.system.hostile.StrangerAttack} until it is closed.
 */
package quire.system.hostile;
