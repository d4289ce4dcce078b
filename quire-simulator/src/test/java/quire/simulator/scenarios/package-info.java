/** One short story for each subtle rule. The simulator checks its invariants at every step of each, too. */
package quire.simulator.scenarios;
