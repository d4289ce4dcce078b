package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import quire.model.Outcome;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;

/** Appends the dead letters that queues' leaders send to partitions which this node leads. */
final class DeadLetterInbox {
    /** A repeat that comes later than so many others is appended again, unless it is numbered. */
    private static final int MAX_REMEMBERED = 4096;

    private record Call(Member from, long id) {}

    private final NodeContext context;
    private final SequencedSet<Call> recent = new LinkedHashSet<>();

    DeadLetterInbox(NodeContext context) {
        this.context = context;
    }

    void receive(Member from, QueueMessage.AppendLetters letters) {
        if (!recent.add(new Call(from, letters.id()))) {
            return;
        }
        if (recent.size() > MAX_REMEMBERED) {
            recent.removeFirst();
        }
        CompletableFuture<Outcome> appended = context.cluster().catalog().topicOfPartition(letters.partitionId())
                        instanceof Topic topic
                ? context.partitions()
                        .appendByNumber(
                                topic, topic.indexOf(letters.partitionId()), letters.batch(), letters.isOverdue())
                : completedFuture(Outcome.NOT_LEADER);
        var _ = appended.thenAccept(outcome -> context.network()
                .send(
                        from.node(),
                        new QueueMessage.LettersAppended(
                                letters.id(),
                                outcome == Outcome.OK,
                                wordsFor(outcome),
                                letters.batch().producerId() >= 0 && isFinal(outcome))));
    }

    private static boolean isFinal(Outcome outcome) {
        return outcome != Outcome.OK
                && outcome != Outcome.NOT_LEADER
                && outcome != Outcome.UNAVAILABLE
                && outcome != Outcome.TIMED_OUT;
    }

    private static String wordsFor(Outcome outcome) {
        return switch (outcome) {
            case OK -> "";
            case OVER_QUOTA -> "the tenant stores all that its quota allows";
            case SUSPENDED -> "the tenant is suspended";
            case DISK_FULL -> "the disks are full";
            default -> "the dead-letter topic takes no writes just now";
        };
    }
}
