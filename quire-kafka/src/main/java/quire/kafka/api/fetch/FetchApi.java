package quire.kafka.api.fetch;

import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.Loop;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.model.metadata.Topic;

/** Serves Fetch, and passes the engine's news to the loops whose clients wait for it. */
public final class FetchApi implements Broker.Listener {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    private final PartitionLocator locator;
    private final List<Loop> loops;
    private final List<PartitionWatches> watches;
    private final List<EmptyReply> emptyReplies;
    private final CursorAllowance allowance;

    public FetchApi(PartitionLocator locator, List<Loop> loops, long sessionMemoryBytes) {
        this.locator = locator;
        this.loops = loops;
        watches = loops.stream().map(PartitionWatches::new).toList();
        emptyReplies = loops.stream().map(_ -> new EmptyReply()).toList();
        allowance = new CursorAllowance(sessionMemoryBytes, locator.clock().nanos());
    }

    /** A connection's fetches share a session, so they take turns. */
    public ApiSpec spec() {
        return ApiSpec.perConnection(
                ApiKeys.FETCH,
                NameFields.of("topics.topic", "forgottenTopicsData.topic", "responses.topic"),
                Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                OnDisconnect.SKIP,
                (loop, caller) -> {
                    int index = loops.indexOf(loop);
                    return new FetchSession(
                            locator.namedBy(caller, AclOperation.READ),
                            watches.get(index),
                            emptyReplies.get(index),
                            allowance);
                });
    }

    /** Share sessions draw on it too. */
    public CursorAllowance allowance() {
        return allowance;
    }

    public long parkedFetches() {
        return watches.stream().mapToLong(each -> each.parkedFetches.get()).sum();
    }

    @Override
    public void committed(long partitionId) {

        for (int i = 0; i < watches.size(); i++) {
            watches.get(i).committed(partitionId);
        }
    }

    @Override
    public void moved(long partitionId) {
        watches.forEach(each -> each.moved(partitionId));
    }

    @Override
    public void leadershipChanged(int journal) {
        watches.forEach(each -> each.leadershipChanged(journal));
    }

    @Override
    public void followingChanged(int journal) {
        leadershipChanged(journal);
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && after == null) {
            watches.forEach(each -> each.deleted(before));
        }
    }
}
