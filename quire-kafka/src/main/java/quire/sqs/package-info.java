/**
 * Amazon SQS's API for standard queues, on the client port. {@link quire.sqs.SqsConnection} reads a request, an {@link quire.sqs.Authenticator}
 * checks it, a {@link quire.sqs.WireForm} parses it, and an {@link quire.sqs.Action} carries it out through the core's
 * {@link quire.feature.queues.SqsDesk}.
 */
@NullMarked
package quire.sqs;

import org.jspecify.annotations.NullMarked;
