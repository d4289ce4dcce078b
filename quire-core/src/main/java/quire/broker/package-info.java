/**
 * What one node's broker offers its front end ({@link quire.broker.Broker}, {@link quire.broker.LedJournal}), and
 * what it needs from the process that runs it ({@link quire.broker.Host}). This package uses none of its sub-
 * packages.
 *
 * <p>All the state behind it belongs to the engine thread, which never blocks, unless a sub-package says otherwise.
 * Sockets, the clock and threads are handed to it, so the simulator runs it unchanged. Start at
 * {@code engine.Engine}. Each sub-package uses only those on lower rows.
 *
 * <pre>
 * engine                                     connects the parts, and receives all input
 * journal                                    each replica's role: leader, follower or neither
 * write   read   catchup   metadata          writes; consumers' reads; copying; the controller
 * history   link                             earlier pieces; sending to other nodes
 * status   load                              counters, events and readiness; partitions' rates
 * replica   capacity   scheduling            a journal's state and log; stored bytes; queues
 * recovery                                   sets aside what an accepted loss gives up
 * </pre>
 */
package quire.broker;
