/**
 * Sequences of requests: their text, and how a seed makes them. A sequence holds no id, epoch or address, only symbols
 * that each side fills in for itself, so any part of one can be played again.
 *
 * <p>To cover another API, give it a template in one of the {@code *Templates} classes.
 */
package quire.system.differential.sequence;
