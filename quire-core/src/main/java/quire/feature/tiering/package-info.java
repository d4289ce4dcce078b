/**
 * Keeps old messages in a bucket. Start at {@code write.JournalTiering} and {@code read.TierReader}.
 *
 * <p>Objects never change and their names are never used again, so safety needs neither conditional writes nor complete listings.
 */
@UsesFeatures("producers")
package quire.feature.tiering;

import quire.spi.UsesFeatures;
