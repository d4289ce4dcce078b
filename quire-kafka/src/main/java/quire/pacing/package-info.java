/**
 * Trades a little latency for fewer thread wake-ups, but only while the machine is short of CPU.
 *
 * <p>Depends on nothing else in Quire. The front end's event loops and the engine's both run on it.
 */
package quire.pacing;
