package quire.feature.queues;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.metadata.Topic;
import quire.spi.NodeService;

/**
 * What the front end may ask about SQS queues, wherever they are led. Any thread may call it. A request is held for up to ten seconds
 * while its leader changes. Results come on the engine thread, and never fail. The caller bounds how many are open.
 */
public interface SqsDesk extends NodeService {

    /** Whoever waits for an answer. */
    interface Client {
        /** Asked on the engine thread before each try. {@code THROTTLED} puts the try off, and anything else but {@code OK} is the answer. */
        SqsResult admit();
    }

    /**
     * @param maxBytes the first message may exceed it
     * @param waitMillis for a message, if there is none
     */
    record Wanted(int most, int maxBytes, int hideMillis, int waitMillis) {}

    interface Poll {
        CompletableFuture<SqsAnswer> answer();

        /** Ends its wait. */
        void hurry();
    }

    void attach(SqsHost host);

    /** Takes the array over. The batch is stored once at most, whatever the answer. */
    CompletableFuture<SqsAnswer> send(Topic topic, byte[] batch, Client client);

    /** Its messages are hidden, under any leader, before it answers. */
    Poll receive(Topic topic, Wanted wanted, Client client);

    /** For received messages that no client has been sent. */
    void giveBack(Topic topic, List<SqsAnswer.Delivery> deliveries);

    CompletableFuture<SqsAnswer> settle(Topic topic, List<Settlement> settlements, Client client);

    CompletableFuture<SqsAnswer> count(Topic topic, Client client);

    CompletableFuture<SqsAnswer> purge(Topic topic, Client client);
}
