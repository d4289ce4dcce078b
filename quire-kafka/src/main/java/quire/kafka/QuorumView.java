package quire.kafka;

import java.util.Map;

/**
 * The controller quorum as this node last saw it.
 *
 * @param leaderId -1 if there is none
 * @param logEndByVoter has every voter; -1 where the end of its log is unknown
 */
public record QuorumView(int leaderId, long term, long commitIndex, Map<Integer, Long> logEndByVoter) {}
