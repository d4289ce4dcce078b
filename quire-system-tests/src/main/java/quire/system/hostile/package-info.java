/**
 * Clients that misbehave on purpose, for tests and benchmarks of clusters on this machine. {@link
 * quire.system.hostile.StrangerFlood} repeats a {@link quire.system.hostile.StrangerAttack} until it is closed, and {@link
 * quire.system.hostile.HostileTenant} does the same with every {@link quire.system.hostile.Misdeed} that the protocol's
 * schemas suggest.
 */
package quire.system.hostile;
