/**
 * Compacts topics. A partition's leader writes what survives into a cleaned copy, through the journal, and one entry lists that
 * in place of its sources. From then on the copy is read, trimmed, handed on and audited like any sealed piece.
 *
 * <p>Start at {@code CleaningPass}. {@code CleaningRules} says when one is due, and {@code Cleaner} gives it its turn.
 */
@UsesFeatures({"queues", "tiering"})
package quire.feature.compaction;

import quire.spi.UsesFeatures;
