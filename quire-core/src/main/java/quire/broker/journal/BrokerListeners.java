package quire.broker.journal;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.model.metadata.Topic;
import quire.spi.NodeService;

/** Passes each event on to all listeners, most of which are the front end's. */
public final class BrokerListeners implements Broker.Listener, NodeService {
    private final List<Broker.Listener> all = new CopyOnWriteArrayList<>();

    public void add(Broker.Listener listener) {
        all.add(listener);
    }

    @Override
    public void committed(long partitionId) {
        for (Broker.Listener listener : all) {
            listener.committed(partitionId);
        }
    }

    @Override
    public void moved(long partitionId) {
        all.forEach(listener -> listener.moved(partitionId));
    }

    @Override
    public void leadershipChanged(int journal) {
        all.forEach(listener -> listener.leadershipChanged(journal));
    }

    @Override
    public void followingChanged(int journal) {
        all.forEach(listener -> listener.followingChanged(journal));
    }

    @Override
    public void topologyChanged() {
        all.forEach(Broker.Listener::topologyChanged);
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        all.forEach(listener -> listener.topicChanged(before, after));
    }

    @Override
    public void servingStateChanged(ServingState state) {
        all.forEach(listener -> listener.servingStateChanged(state));
    }
}
