package quire.feature.moves;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quire.feature.moves.protocol.MoveMessage.WritersSeen;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;

/** Tells the controller of the kinds of writer that a replica has seen, until the catalog shows them. */
final class WriterReports {
    static final int MOST_PER_MESSAGE = 1000;

    private final int journal;
    private final Catalog catalog;
    private final Consumer<WritersSeen> toController;
    private final Map<Long, TopicWriters> unrecorded = new HashMap<>(0);
    private int ticksUntilReport;

    WriterReports(int journal, Catalog catalog, Consumer<WritersSeen> toController) {
        this.journal = journal;
        this.catalog = catalog;
        this.toController = toController;
    }

    void onWrite(Topic topic, TopicWriters writer) {
        if (writer.outranks(writersOf(topic))) {
            unrecorded.put(topic.number(), writer);
            // A move may be decided at any moment, but others can share a commit with the next second's news.
            ticksUntilReport = writer == TopicWriters.FRAGILE ? 0 : ticksUntilReport;
        }
    }

    /** Its leader may fail before it has reported the writer. Usually the catalog shows that before this replica's turn comes. */
    void onPlainBatchApplied(long partitionId) {
        if (catalog.topicOfPartition(partitionId) instanceof Topic topic
                && writersOf(topic) != TopicWriters.FRAGILE
                && !topic.name().equals(Topic.GROUPS)) {
            ticksUntilReport = unrecorded.isEmpty() ? Ticks.PER_SECOND : ticksUntilReport;
            unrecorded.put(topic.number(), TopicWriters.FRAGILE);
        }
    }

    /** With what the controller may not have heard yet. */
    TopicWriters writersOf(Topic topic) {
        return !unrecorded.isEmpty()
                        && unrecorded.get(topic.number()) instanceof TopicWriters seen
                        && seen.outranks(topic.writers())
                ? seen
                : topic.writers();
    }

    void tick() {
        if (--ticksUntilReport > 0 || unrecorded.isEmpty()) {
            ticksUntilReport = Math.max(0, ticksUntilReport);
            return;
        }
        ticksUntilReport = Ticks.PER_SECOND;
        unrecorded
                .entrySet()
                .removeIf(seen -> !(catalog.topic(seen.getKey()) instanceof Topic topic
                        && seen.getValue().outranks(topic.writers())));
        if (!unrecorded.isEmpty()) {
            toController.accept(
                    new WritersSeen(journal, topicsWith(TopicWriters.FRAGILE), topicsWith(TopicWriters.IDEMPOTENT)));
        }
    }

    private List<Long> topicsWith(TopicWriters writers) {
        return unrecorded.keySet().stream()
                .filter(topic -> unrecorded.get(topic) == writers)
                .limit(MOST_PER_MESSAGE)
                .toList();
    }
}
