/**
 * All that is done for batches without sequence numbers, whose retries no node can recognise. Other packages see it only through
 * {@link quire.kafka.api.produce.unsequenced.UnsequencedWrites}, which an idempotent batch never enters.
 *
 * <ul>
 *   <li>Forwarding: an old leader takes Java's, kafkajs's and {@code acks=0} batches to the new one ({@code WriteForwarder}), which
 *       holds their client's later ones back meanwhile ({@code ForwarderWaits}).
 *   <li>The {@code RetryGate}: a new leader refuses librdkafka's batches until it has gone back to those that the old one refused.
 *   <li>{@code Advances}: a write is let in ahead of its tenant's debt before its client would time out.
 * </ul>
 *
 * <p>These rest on timing, and protect less than idempotence does. Add no cases here.
 */
package quire.kafka.api.produce.unsequenced;
