package quire.feature.transactions.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.feature.transactions.state.TransactionRow;
import quire.spi.NodeService;

/**
 * Where the front end takes requests about transactions. Any thread may call it, and bounds how many calls it has waiting. Results
 * complete on the engine thread within a few seconds.
 */
public interface TransactionDesk extends NodeService {
    /**
     * @param row the id's row as the request left it, if that was granted
     * @param ageMillis since that row changed
     */
    record Answer(Ruling ruling, @Nullable TransactionRow row, long ageMillis) {
        public static Answer refused(Ruling why) {
            return new Answer(why, null, 0);
        }
    }

    /**
     * Where an EndTxn comes from.
     *
     * @param connectedNanos when its connection was opened
     * @param repeats false if its client may be kafkajs, which never sends one twice, and can't go on if it gets no answer
     */
    record Origin(long connectedNanos, boolean repeats) {}

    /** Keeps the offsets that transactions commit. */
    interface OffsetHost {
        /** Gives true once the shard has carried the decision out for good. It must not block, and may complete on any thread. */
        CompletableFuture<Boolean> end(int shard, String transactionalId, Decision decision);
    }

    void attach(OffsetHost host);

    /**
     * Aborts any open transaction, and gives the id to this producer. It is granted only once the id's transactions have all ended
     * in their partitions.
     *
     * @param producer has a negative producer id if it is new, and then fences every earlier one
     */
    CompletableFuture<Answer> initProducer(ProducerSession producer, int timeoutMillis);

    /** For the older protocol, in which a producer names its partitions before it writes to them. */
    CompletableFuture<Answer> addPartitions(ProducerSession producer, List<Long> partitionIds, long connectedNanos);

    /**
     * @param endsEpoch true under KIP-890, where the producer goes on with the id and epoch of the answer's grant
     */
    CompletableFuture<Answer> end(ProducerSession producer, boolean commits, boolean endsEpoch, Origin origin);

    CompletableFuture<Answer> describe(String transactionalId);

    /**
     * The ids that this node coordinates, or empty if it can't be sure of them all just now.
     *
     * @param tenant null for every tenant's
     */
    CompletableFuture<Optional<List<Answer>>> list(@Nullable String tenant);

    /** Asks the coordinator, wherever that is. See {@link TransactionMessage.Enlist}. */
    CompletableFuture<TransactionMessage.Enlisted> enlist(ProducerSession producer, boolean adds, long partitionId);

    /** Asks the coordinator, wherever that is. See {@link TransactionMessage.DecisionTold}. */
    CompletableFuture<Decision> askDecision(ProducerSession producer, long serial);
}
