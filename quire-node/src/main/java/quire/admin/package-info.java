/**
 * What the command line and the console both do to topics, groups and queues. It goes through the Kafka port with the user's own login,
 * so names, ACLs, quotas and the audit log apply as they do to any client. Calls block. A refusal is a {@code KafkaException} or an {@code ApiException}.
 */
package quire.admin;
