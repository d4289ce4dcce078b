package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.model.Outcome;
import quire.model.RetryStyle;

/**
 * Behaves like librdkafka with its defaults: it has no sequence numbers, sends without waiting for answers, and after a
 * refusal pauses and goes on from its oldest message. While it keeps to one leader, its messages must be stored in order.
 */
public final class PlainProducer {
    private static final long BACKOFF = 100 * World.MILLI;

    /** An answer takes this long to be read, and meanwhile more is sent. */
    private static final long READ_DELAY = 5 * World.MILLI;

    private final class Connection {
        final NodeProcess process;
        final ProducerConnection atNode = new ProducerConnection(0, () -> this.hasHungUp);
        boolean hasHungUp;
        int unanswered;

        Connection(NodeProcess process) {
            this.process = process;
            atNode.keepOrder();
        }
    }

    private final SimulatedPartition partition;
    private final World world;
    private final int timeoutMillis;
    private final TreeMap<Integer, String> unsent = new TreeMap<>();
    private final TreeMap<Integer, Long> offsets = new TreeMap<>();
    private final List<Outcome> refusals = new ArrayList<>();
    private @Nullable Connection connection;
    private int offered;
    private int givenUp;
    private boolean isClosed;
    private long pausedUntil;

    /** Messages before this one may have been overtaken at a change of leader, as on Kafka. */
    private int firstPromised;

    public PlainProducer(SimulatedPartition partition, Duration timeout) {
        this.partition = partition;
        this.world = partition.cluster.world;
        this.timeoutMillis = (int) timeout.toMillis();
    }

    public void offer(String text) {
        unsent.put(offered, offered++ + " " + text);
        sendWhatMayGo();
    }

    public int acknowledged() {
        return offsets.size();
    }

    public int unacknowledged() {
        return offered - offsets.size() - givenUp;
    }

    public List<Outcome> refusals() {
        return refusals;
    }

    /** It sends what was unanswered again, on a new connection. */
    public void hangUp() {
        requireNonNull(connection).hasHungUp = true;
    }

    /** It gives up what is unacknowledged. */
    void close() {
        isClosed = true;
        if (connection != null) {
            hangUp();
        }
    }

    private void sendWhatMayGo() {
        if (isClosed) {
            return;
        }
        if (connection != null && connection.process.hasEnded()) {
            // What it had sent there is given up.
            givenUp += connection.unanswered;
            connection = null;
        }
        if (connection != null && connection.atNode.isOver() && connection.unanswered == 0) {
            connection = null;
        }
        if (connection == null && partition.isServed()) {
            connection = new Connection(requireNonNull(partition.leader().process()));
        }
        if (connection == null && !unsent.isEmpty() && world.now() >= pausedUntil && !partition.isDeleted()) {
            backOff();
        }
        while (world.now() >= pausedUntil
                && connection instanceof Connection open
                && !open.atNode.isOver()
                && !unsent.isEmpty()) {
            var next = unsent.pollFirstEntry();
            send(open, next.getKey(), next.getValue());
        }
    }

    private void send(Connection open, int number, String text) {
        open.unanswered++;
        var retry = new RetryContext(Broker.NO_EPOCH, RetryStyle.SAME_BYTES, timeoutMillis, open.atNode, true);
        partition.send(
                open.process.node,
                retry,
                Attempt.Content.plain(text),
                attempt -> world.after(READ_DELAY, () -> onAnswer(open, number, text, requireNonNull(attempt.result))));
    }

    private void onAnswer(Connection open, int number, String text, AppendResult result) {
        open.unanswered--;
        if (result.outcome() == Outcome.OK) {
            offsets.put(number, result.baseOffset());
            checkOrder(number);
        } else if (result.outcome() != Outcome.DELETED) {
            refusals.add(result.outcome());
            unsent.put(number, text);
            backOff();
            if (!result.outcome().isRetriedHere()) {
                firstPromised = offered;
                open.hasHungUp = true;
            }
        }
        sendWhatMayGo();
    }

    private void backOff() {
        pausedUntil = world.now() + BACKOFF;
        world.after(BACKOFF, this::sendWhatMayGo);
    }

    private void checkOrder(int number) {
        if (number >= firstPromised
                && partition.keepsPromises()
                && offsets.higherEntry(number) instanceof Map.Entry<Integer, Long> later
                && later.getValue() < requireNonNull(offsets.get(number))) {
            throw world.violation("message %d of a producer overtook %d in %s", later.getKey(), number, partition);
        }
    }
}
