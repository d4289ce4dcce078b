package quire.kafka;

/**
 * A snapshot for metrics. The last five count from the server's start.
 *
 * @param pausedConnections those waiting for memory that other connections hold
 * @param heldRequestBytes for requests being read or served
 * @param heldReplyBytes for replies not yet taken by their sockets
 * @param droppedConnections closed for bad input or for missing a deadline
 * @param throttledReplies those that told a client to wait because its tenant is over a quota
 */
public record KafkaStats(
        long connections,
        long pausedConnections,
        long parkedFetches,
        long heldRequestBytes,
        long heldReplyBytes,
        long requests,
        long bytesIn,
        long bytesOut,
        long droppedConnections,
        long throttledReplies) {}
