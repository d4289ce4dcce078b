package quire.broker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import quire.model.Topic;

/** Passes each event on to all of the front end's listeners. */
final class Listeners implements Broker.Listener {
    private final List<Broker.Listener> all = new CopyOnWriteArrayList<>();

    void add(Broker.Listener listener) {
        all.add(listener);
    }

    @Override
    public void committed(long partitionId) {
        for (Broker.Listener listener : all) {
            listener.committed(partitionId);
        }
    }

    @Override
    public void leadershipChanged(int journal) {
        all.forEach(listener -> listener.leadershipChanged(journal));
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        all.forEach(listener -> listener.topicChanged(before, after));
    }

    @Override
    public void standingChanged(Standing standing) {
        all.forEach(listener -> listener.standingChanged(standing));
    }
}
