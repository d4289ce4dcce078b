package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;

/** Finds a topic's latest messages, or its first ones from some place on. It commits nothing. */
public final class MessageSearch {
    private static final int SHOWN = 50;
    private static final int SHOWN_BYTES = 16 << 10;
    private static final int SHOWN_HEADERS = 32;
    private static final int SHOWN_HEADER_BYTES = 256;

    /** A search of the latest messages goes back this far, in all partitions together. */
    private static final int SEARCHED_BACK = 50_000;

    /**
     * The start of a key, a value or a header.
     *
     * @param text in hexadecimal if the bytes aren't UTF-8
     */
    public record Excerpt(String text, boolean binary, int bytes, boolean cut) {
        static @Nullable Excerpt of(byte @Nullable [] bytes, int most) {
            if (bytes == null) {
                return null;
            }
            int shown = Math.min(bytes.length, most);
            CharBuffer text = CharBuffer.allocate(shown);
            boolean isBinary = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes, 0, shown), text, shown == bytes.length)
                    .isError();
            return new Excerpt(
                    isBinary
                            ? HexFormat.ofDelimiter(" ").formatHex(bytes, 0, shown)
                            : text.flip().toString(),
                    isBinary,
                    bytes.length,
                    shown < bytes.length);
        }
    }

    public record ShownHeader(String key, @Nullable Excerpt value) {}

    public record Shown(
            int partition,
            long offset,
            long timestamp,
            @Nullable Excerpt key,
            @Nullable Excerpt value,
            List<ShownHeader> headers,
            int headerCount) {
        static Shown of(StoredMessage message) {
            Header[] all = message.headers().toArray();
            return new Shown(
                    message.partition(),
                    message.offset(),
                    message.timestamp(),
                    Excerpt.of(message.key(), SHOWN_HEADER_BYTES),
                    Excerpt.of(message.value(), SHOWN_BYTES),
                    Stream.of(all)
                            .limit(SHOWN_HEADERS)
                            .map(each -> new ShownHeader(
                                    each.key().substring(0, Math.min(each.key().length(), SHOWN_HEADER_BYTES)),
                                    Excerpt.of(each.value(), SHOWN_HEADER_BYTES)))
                            .toList(),
                    all.length);
        }
    }

    /** @param finished false if time ran out, so that better matches may have been missed */
    public record Result(List<Shown> messages, long examined, boolean finished) {}

    private final String place;
    private final boolean wantsLatest;
    private final String text;
    private final ReadLimits limits;
    private final NavigableSet<Shown> best;
    private long examined;

    /**
     * @param place see {@link Offsets#ofPlace}. At the end, it looks back.
     * @param text must be in the key or the value
     */
    public MessageSearch(String place, String text, ReadLimits limits) {
        this.place = place;
        this.wantsLatest = place.equals("end");
        this.text = text;
        this.limits = limits;
        Comparator<Shown> byTime = Comparator.comparingLong(Shown::timestamp)
                .thenComparingInt(Shown::partition)
                .thenComparingLong(Shown::offset);
        this.best = new TreeSet<>(wantsLatest ? byTime.reversed() : byTime);
    }

    /** @param onlyPartitions none for all */
    public Result run(Admin admin, ClientFactory clients, String topic, List<Integer> onlyPartitions)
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
            starts.entrySet().removeAll(ends.entrySet());
            int back = text.isEmpty() ? SHOWN : Math.max(SHOWN, SEARCHED_BACK / Math.max(1, starts.size()));
            for (var start : starts.entrySet()) {
                long end = ends.getOrDefault(start.getKey(), 0L);
                search(
                        reader,
                        start.getKey(),
                        wantsLatest ? Math.max(start.getValue(), end - back) : start.getValue(),
                        end);
            }
            return new Result(List.copyOf(best), examined, !limits.isOverdue());
        }
    }

    private void search(TopicReader reader, TopicPartition partition, long from, long end) throws InterruptedException {
        var matches = new AtomicInteger();
        BooleanSupplier wantsMore = () -> (wantsLatest || matches.get() < SHOWN) && !limits.isOverdue();
        for (long offset = from; offset < end && wantsMore.getAsBoolean(); ) {
            offset = reader.readSome(partition, offset, end, message -> {
                examined++;
                if (text.isEmpty() || hasText(message.key()) || hasText(message.value())) {
                    matches.incrementAndGet();
                    best.add(Shown.of(message));
                    if (best.size() > SHOWN) {
                        best.pollLast();
                    }
                }
                return wantsMore.getAsBoolean();
            });
        }
    }

    private boolean hasText(byte @Nullable [] bytes) {
        return bytes != null && new String(bytes, UTF_8).contains(text);
    }
}
