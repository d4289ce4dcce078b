/** The attacks, and the process that carries one out. */
package quire.system.neighbours.attack;
