/** Measures what the journals' states take of the nodes' heaps, so that leaders can refuse more. It belongs to the engine thread. */
@UsesFeatures({"queues", "transactions"})
package quire.feature.heap;

import quire.spi.UsesFeatures;
