package quire.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import quire.http.ApiException;
import quire.kafka.batch.MessageWalk;
import quire.kafka.batch.StoredRecords;

/** Finds a topic's latest messages, or its first ones from some place on. It commits nothing. */
public final class MessageSearch {
    private static final int SHOWN = 50;

    /** A search of the latest messages goes back this far, in all partitions together. */
    private static final int SEARCHED_BACK = 50_000;

    /** How much further each step back goes than the last, where offsets hold few messages. */
    private static final int STEP_GROWTH = 8;

    /** A step back that finds so many more messages than are wanted has gone too far. */
    private static final int SPARE_MESSAGES = 1000;

    /**
     * @param finished false if time ran out, so that better matches may have been missed
     * @param leftOlder whether older messages were left unread
     * @param partitions how many were searched
     */
    public record Result(
            List<ShownMessage> messages, long examined, boolean finished, boolean leftOlder, int partitions) {}

    private final String place;
    private final boolean wantsLatest;
    private final String text;
    private final ReadLimits limits;
    private long examined;
    private boolean leftOlder;

    /**
     * @param place see {@link Offsets#ofPlace}. At the end, it looks back.
     * @param text must be in the key or the value
     */
    public MessageSearch(String place, String text, ReadLimits limits) {
        this.place = place;
        this.wantsLatest = place.equals("end");
        this.text = text;
        this.limits = limits;
    }

    /**
     * @param onlyPartitions none for all
     * @param shown by partition, the last offset that earlier pages have shown. The search goes on beyond it, in its own direction.
     */
    public Result run(
            Admin admin, ClientFactory clients, String topic, List<Integer> onlyPartitions, Map<Integer, Long> shown)
            throws InterruptedException {
        try (var reader = new TopicReader(admin, clients, topic, limits)) {
            List<TopicPartition> partitions = reader.partitions().stream()
                    .filter(each -> onlyPartitions.isEmpty() || onlyPartitions.contains(each.partition()))
                    .toList();
            if (partitions.isEmpty()) {
                throw new ApiException(
                        ApiException.NOT_FOUND, topic + " has no partition " + onlyPartitions.getFirst());
            }
            Map<TopicPartition, Long> starts = Offsets.ofPlace(wantsLatest ? "start" : place, admin, partitions);
            Map<TopicPartition, Long> ends = Offsets.at(OffsetSpec.latest(), admin, partitions);
            shown.forEach((index, last) -> {
                if (wantsLatest) {
                    ends.computeIfPresent(new TopicPartition(topic, index), (_, end) -> Math.min(end, last));
                } else {
                    starts.computeIfPresent(new TopicPartition(topic, index), (_, start) -> Math.max(start, last + 1));
                }
            });
            starts.entrySet().removeIf(start -> start.getValue() >= ends.getOrDefault(start.getKey(), 0L));
            int back = text.isEmpty() ? SHOWN : Math.max(SHOWN, SEARCHED_BACK / Math.max(1, starts.size()));
            List<ShownMessage> best = List.of();
            for (var start : starts.entrySet()) {
                long end = ends.getOrDefault(start.getKey(), 0L);
                best = merge(
                        new ArrayDeque<>(best),
                        wantsLatest
                                ? latest(reader, start.getKey(), start.getValue(), end, back)
                                : earliest(reader, start.getKey(), start.getValue(), end));
            }
            return new Result(best, examined, !limits.isOverdue(), leftOlder, partitions.size());
        }
    }

    /** By time, but a partition's messages stay in their order, whatever times their producers gave them. */
    private List<ShownMessage> merge(Deque<ShownMessage> some, Deque<ShownMessage> others) {
        Comparator<ShownMessage> byTime =
                Comparator.comparingLong(ShownMessage::timestamp).thenComparingInt(ShownMessage::partition);
        Comparator<ShownMessage> order = Comparator.nullsLast(wantsLatest ? byTime.reversed() : byTime);
        List<ShownMessage> merged = new ArrayList<>();
        while (merged.size() < SHOWN && some.size() + others.size() > 0) {
            merged.add((order.compare(some.peek(), others.peek()) < 0 ? some : others).remove());
        }
        return merged;
    }

    private Deque<ShownMessage> earliest(TopicReader reader, TopicPartition partition, long start, long end)
            throws InterruptedException {
        var stretch = new Stretch(partition, start, end);
        stretch.readWhile(reader, read -> read.matches.size() < SHOWN);
        examined += stretch.messages;
        return stretch.matches;
    }

    /** Newest first. Compaction, transactions and losses leave offsets without messages, so it has to feel its way back. */
    private Deque<ShownMessage> latest(TopicReader reader, TopicPartition partition, long start, long end, int back)
            throws InterruptedException {
        Deque<ShownMessage> found = new ArrayDeque<>();
        long wanted = back;
        long step = back;
        long readFrom = end;
        long tooFar = -1;
        while (readFrom > start && wanted > 0 && found.size() < SHOWN && !limits.isOverdue()) {
            step = Math.min(readFrom - start, tooFar < 0 ? step : Math.max(wanted, (readFrom - tooFar) / 2));
            var stretch = new Stretch(partition, readFrom - step, readFrom);
            long most = wanted + SPARE_MESSAGES;
            stretch.readWhile(reader, read -> read.messages < most);
            if (stretch.reached < readFrom && !limits.isOverdue()) {
                tooFar = stretch.reached - SPARE_MESSAGES;
                continue;
            }
            found.addAll(stretch.matches.reversed());
            examined += stretch.messages;
            wanted -= stretch.messages;
            readFrom -= step;
            tooFar = readFrom > tooFar ? tooFar : -1;
            step = Math.min(step, Long.MAX_VALUE / STEP_GROWTH) * STEP_GROWTH;
        }
        leftOlder |= readFrom > start;
        return found;
    }

    /** Some offsets of one partition, and the last matches among those that have been read. */
    private final class Stretch {
        final Deque<ShownMessage> matches = new ArrayDeque<>();
        private final TopicPartition partition;
        private final long end;
        long reached;
        long messages;

        Stretch(TopicPartition partition, long from, long end) {
            this.partition = partition;
            this.reached = from;
            this.end = end;
        }

        void readWhile(TopicReader reader, Predicate<Stretch> wantsMore) throws InterruptedException {
            Deque<TopicReader.Batch> fetched = new ArrayDeque<>();
            while (reached < end && wantsMore.test(this) && !limits.isOverdue()) {
                if (fetched.poll() instanceof TopicReader.Batch batch) {
                    reached = new MessageWalk(List.of(batch.bytes())).visit(reached, (_, message) -> {
                        boolean isWanted = message.offset() < end && wantsMore.test(this) && !limits.isOverdue();
                        if (isWanted) {
                            examine(message, batch.outcome());
                        }
                        return isWanted;
                    });
                } else {
                    fetched.addAll(reader.batchesFrom(partition, reached));
                }
            }
        }

        private void examine(StoredRecords message, TopicReader.Outcome outcome) {
            messages++;
            try {
                ShownMessage.ifContaining(text, partition.partition(), message, outcome)
                        .ifPresent(matches::add);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (matches.size() > SHOWN) {
                matches.remove();
            }
        }
    }
}
