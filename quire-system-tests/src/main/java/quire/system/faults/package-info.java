/**
 * Injects faults into a cluster of real processes while a recorder loads it; {@code bin/faults} starts here.
 *
 * <p>A campaign runs in a {@link quire.system.faults.Sandbox} of its own, so it never touches the machine's network
 * or mounts.
 */
package quire.system.faults;
