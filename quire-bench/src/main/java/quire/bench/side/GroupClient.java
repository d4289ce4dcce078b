package quire.bench.side;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.ErrorCodes;
import quire.bench.wire.NameStyle;
import quire.bench.wire.RequestSender;

/**
 * One consumer's requests, but for its fetches. Like Java's client, it looks things up on the connection that it has, and tries again
 * for as long as the trial lasts.
 */
final class GroupClient {
    private final SideLoad load;
    private final RequestSender sender;
    private final NameStyle names;
    private final String groupId;
    private @Nullable InetSocketAddress connected;
    private @Nullable InetSocketAddress coordinator;

    GroupClient(SideLoad load, RequestSender sender, NameStyle names, String groupId) {
        this.load = load;
        this.sender = sender;
        this.names = names;
        this.groupId = groupId;
    }

    /** Waits until all the topic's partitions have leaders, and learns what this login calls it. */
    MetadataResponseData lookUp(String topic, Uuid id) {
        var answer = askAnybody(NameStyle.questionAbout(id), MetadataResponseData::new, GroupClient::hasLeaders);
        names.learn(topic, answer);
        return answer;
    }

    private static boolean hasLeaders(MetadataResponseData metadata) {
        var partitions = metadata.topics().iterator().next().partitions();
        return !partitions.isEmpty()
                && partitions.stream().allMatch(each -> metadata.brokers().find(each.leaderId()) != null);
    }

    /** Asks the group's coordinator, and follows the group to a new one. */
    <T extends ApiMessage> T call(ApiMessage request, Supplier<T> empty, ToIntFunction<T> errorCode) {
        while (true) {
            if (coordinator == null) {
                coordinator = findCoordinator();
            }
            Optional<T> answer = askAt(coordinator, request, empty)
                    .filter(given -> !(Errors.forCode((short) errorCode.applyAsInt(given))
                                    .exception()
                            instanceof RetriableException));
            if (answer.isPresent()) {
                return answer.get();
            }
            coordinator = null;
            load.backOffWhileRunning();
        }
    }

    private InetSocketAddress findCoordinator() {
        var found = askAnybody(
                        new FindCoordinatorRequestData().setCoordinatorKeys(List.of(names.say(groupId))),
                        FindCoordinatorResponseData::new,
                        answer -> ErrorCodes.succeeded(
                                answer.coordinators().getFirst().errorCode(), "find the coordinator of " + groupId))
                .coordinators()
                .getFirst();
        return new InetSocketAddress(found.host(), found.port());
    }

    private <T extends ApiMessage> T askAnybody(ApiMessage request, Supplier<T> empty, Predicate<T> isGood) {
        while (true) {
            Optional<T> answer = askAt(connected == null ? load.shared.cluster.nextBroker() : connected, request, empty)
                    .filter(isGood);
            if (answer.isPresent()) {
                return answer.get();
            }
            load.backOffWhileRunning();
        }
    }

    private <T extends ApiMessage> Optional<T> askAt(InetSocketAddress broker, ApiMessage request, Supplier<T> empty) {
        if (!broker.equals(connected)) {
            sender.keepOnly(broker);
        }
        Optional<T> answer = sender.call(broker, request, empty.get());
        connected = answer.isPresent() ? broker : null;
        return answer;
    }
}
