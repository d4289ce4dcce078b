/**
 * Queues, which clients know as share groups. A queue is one group's progress in one partition, and lives in that partition's journal.
 * Start at {@code QueueService}, which the front end calls, and {@code ActiveQueue}, which serves one queue on its leader.
 *
 * <p>The sub-package {@code state} is what every replica keeps, and {@code delivery} decides who gets which message. All of it
 * belongs to the engine thread unless a class says otherwise.
 */
@UsesFeatures({"moves", "usage"})
package quire.feature.queues;

import quire.spi.UsesFeatures;
