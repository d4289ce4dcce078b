/**
 * {@code bin/neighbours}: what a {@linkplain quire.system.neighbours.quiet.QuietTenant quiet tenant} sees while another
 * process carries out each {@link quire.system.neighbours.attack.Attack} on the same three nodes.
 */
package quire.system.neighbours;
