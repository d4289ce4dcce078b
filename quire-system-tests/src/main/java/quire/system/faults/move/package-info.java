/** Holds a move at one of its steps, from outside the nodes, so that a fault can strike just then. */
package quire.system.faults.move;
