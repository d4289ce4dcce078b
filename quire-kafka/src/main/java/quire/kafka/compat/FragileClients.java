package quire.kafka.compat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.feature.moves.TopicPins;
import quire.kafka.net.InFlightRequest;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;

/** Pins the topics that are looked up or read by a client which isn't known to follow a move. A write tells of its own client. */
public final class FragileClients {
    private static final CompletableFuture<Void> DONE = WatchedFuture.completedFuture(null);

    private FragileClients() {}

    /**
     * Completes once a leader that the client is then told of won't be changed for balance, or no controller has recorded that in time.
     *
     * @param named what the request names
     * @param find gives null for a topic that the client can't see
     */
    public static <T> CompletableFuture<Void> pinTopics(
            InFlightRequest request, Broker broker, Iterable<T> named, Function<T, @Nullable Topic> find) {
        if (request.software().followsMoves(request.header())) {
            return DONE;
        }
        List<CompletableFuture<Void>> pins = new ArrayList<>(0);
        for (T one : named) {
            if (find.apply(one) instanceof Topic topic
                    && topic.writers() != TopicWriters.FRAGILE
                    && !topic.name().equals(Topic.GROUPS)) {
                pins.add(broker.service(TopicPins.class).pin(topic));
            }
        }
        return pins.isEmpty() ? DONE : WatchedFuture.allOf(pins.toArray(CompletableFuture<?>[]::new));
    }
}
