/** The tenant that is measured. It sends on a fixed schedule, and checks what it gets back. */
package quire.system.neighbours.quiet;
