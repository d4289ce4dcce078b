/**
 * The two handles on one journal that the packages above share. {@code LocalJournal} gives its committed state and
 * its row in the controller's table. {@code LeaderLog} is its log while this node leads it, and {@code ControlLog}
 * the part of that which is needed to append an entry.
 *
 * <p>It uses no other broker sub-package. It belongs to the engine thread, except where a method says otherwise.
 */
package quire.broker.replica;
