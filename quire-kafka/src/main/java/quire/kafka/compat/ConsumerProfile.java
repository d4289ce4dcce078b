package quire.kafka.compat;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.requests.FetchMetadata;
import quire.kafka.net.InFlightRequest;

/** What is known of how a kind of consumer departs from Java's. */
public final class ConsumerProfile {
    private static final int KAFKAJS_FETCH_VERSION = 11;

    /** A binding gives its own version first, as in {@code 2.14.0-rdkafka-2.14.1}. */
    private static final Pattern LIBRDKAFKA_VERSION = Pattern.compile("(?:.*rdkafka-)?(\\d{1,3})\\.(\\d{1,3})");

    private static final int FIRST_LIBRDKAFKA_SEEN_TO_LEAVE = 2_014;

    private ConsumerProfile() {}

    /** Whether a consumer is known to go back to the leader when its follower dies. kafkajs and librdkafka 2.0 wait for five minutes. */
    public static boolean leavesADeadFollower(InFlightRequest request) {
        if (!request.isFromLibrdkafka()) {
            return request.isFromJava();
        }
        Matcher version = LIBRDKAFKA_VERSION.matcher(request.softwareVersion());
        return version.lookingAt()
                && 1000 * Integer.parseInt(version.group(1)) + Integer.parseInt(version.group(2))
                        >= FIRST_LIBRDKAFKA_SEEN_TO_LEAVE;
    }

    /**
     * kafkajs restarts after five errors in a row, even retriable ones, and then skips to the end of each partition that it
     * hasn't committed. It doesn't name itself, so it is told by its versions, and by its long polls without a session.
     */
    public static boolean restartsAfterErrors(InFlightRequest request, FetchRequestData fetch) {
        return request.version() == KAFKAJS_FETCH_VERSION
                && !request.hasGreetedOtherThanIn(ClientProfile.KAFKAJS_GREETING_VERSION)
                && fetch.sessionEpoch() == FetchMetadata.FINAL_EPOCH
                && fetch.maxWaitMs() > 0;
    }
}
