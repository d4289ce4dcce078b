/**
 * Decides when data may go ({@code Retention}), producers' archives included. It acts only by
 * appending entries to a {@code ControlLog}, so every replica forgets the same things.
 *
 * <p>It belongs to the engine thread, except for {@code TrimPoint.locate}, which
 * blocks on the disk.
 */
@UsesFeatures({"compaction", "producers", "queues", "tiering"})
package quire.feature.retention;

import quire.spi.UsesFeatures;
