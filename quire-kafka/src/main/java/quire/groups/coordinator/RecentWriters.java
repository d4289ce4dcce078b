package quire.groups.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Which connection last committed each offset on this node, and when. A commit that was held up can undo only what
 * another connection has done since it was sent, whether that raised the offset, rewound it, confirmed it or deleted it.
 * Whatever has been forgotten counts as such a change. Any thread may call it.
 */
final class RecentWriters {
    /** Up to about 20 MB. */
    static final int MOST_SUBJECTS = 190_000;

    /** Longer than a connection may be idle. */
    private static final long KEPT_NANOS = Duration.ofMinutes(15).toNanos();

    /** @param connection null for a deletion */
    private record Write(@Nullable InetSocketAddress connection, long nanos) {}

    private final Long2ObjectLinkedOpenHashMap<Write> oldestFirst = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable Write lastForgotten;

    /** Even if it repeats the stored offsets, since that may be its client's way of taking back a held-up commit. */
    synchronized void noteCommit(InetSocketAddress connection, OffsetCommitRequestData commit) {
        var write = new Write(connection, System.nanoTime());
        for (var topic : commit.topics()) {
            long first = subject(commit.groupId(), topic.name());
            topic.partitions().forEach(partition -> note(first + partition.partitionIndex(), write));
        }
    }

    /** Of the group, or of some of its offsets. */
    synchronized void noteDeletionIn(String groupId) {
        note(subject(groupId, ""), new Write(null, System.nanoTime()));
    }

    /** A held-up commit would otherwise apply to the next topic of that name. */
    synchronized void noteDeletionOfTopic(String name) {
        note(subject("", name), new Write(null, System.nanoTime()));
    }

    synchronized boolean mayUndo(InetSocketAddress connection, OffsetCommitRequestData commit, long sentAfterNanos) {
        if (wasOthers(subject(commit.groupId(), ""), connection, sentAfterNanos)) {
            return true;
        }
        for (var topic : commit.topics()) {
            long first = subject(commit.groupId(), topic.name());
            if (wasOthers(subject("", topic.name()), connection, sentAfterNanos)
                    || topic.partitions().stream()
                            .anyMatch(each -> wasOthers(first + each.partitionIndex(), connection, sentAfterNanos))) {
                return true;
            }
        }
        return false;
    }

    private boolean wasOthers(long subject, InetSocketAddress connection, long afterNanos) {
        Write last = oldestFirst.getOrDefault(subject, lastForgotten);
        return last != null && last.nanos - afterNanos >= 0 && !connection.equals(last.connection);
    }

    private void note(long subject, Write write) {
        oldestFirst.putAndMoveToLast(subject, write);
        while (oldestFirst.size() > MOST_SUBJECTS
                || write.nanos - oldestFirst.get(oldestFirst.firstLongKey()).nanos > KEPT_NANOS) {
            lastForgotten = new Write(null, oldestFirst.removeFirst().nanos);
        }
    }

    /** A strong hash, so that no tenant can find a name that stands for another's. No topic's name has a slash. */
    private static long subject(String groupId, String topic) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest((topic + "/" + groupId).getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
