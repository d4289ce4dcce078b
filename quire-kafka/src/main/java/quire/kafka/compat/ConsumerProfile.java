package quire.kafka.compat;

import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.requests.FetchMetadata;
import quire.kafka.compat.ClientSoftware.Name;
import quire.kafka.net.InFlightRequest;

/** What is known of how a kind of consumer departs from Java's. */
public final class ConsumerProfile {
    private static final int KAFKAJS_FETCH_VERSION = 11;

    private ConsumerProfile() {}

    /** Whether a consumer is known to go back to the leader when its follower dies. kafkajs and librdkafka 2.0 wait for five minutes. */
    public static boolean leavesADeadFollower(InFlightRequest request) {
        ClientSoftware software = request.software();
        return software.name == Name.JAVA || (software.name == Name.LIBRDKAFKA && software.isAtLeast(2, 14));
    }

    /**
     * kafkajs restarts after five errors in a row, even retriable ones, and then skips to the end of each partition that it
     * hasn't committed. It doesn't name itself, so it is told by its versions, and by its long polls without a session.
     */
    public static boolean restartsAfterErrors(InFlightRequest request, FetchRequestData fetch) {
        return request.version() == KAFKAJS_FETCH_VERSION
                && request.software().mayBeKafkajs()
                && fetch.sessionEpoch() == FetchMetadata.FINAL_EPOCH
                && fetch.maxWaitMs() > 0;
    }
}
