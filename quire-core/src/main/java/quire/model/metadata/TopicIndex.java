package quire.model.metadata;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.PartitionMap;

/** Finds a {@link Catalog}'s topics by name, number or tenant. One thread writes; any may read. */
final class TopicIndex {
    private record Owned(String tenant, long number) {}

    private final NavigableSet<Owned> byTenant =
            new ConcurrentSkipListSet<>(Comparator.comparing(Owned::tenant).thenComparingLong(Owned::number));
    private final Map<String, Topic> byName = new ConcurrentHashMap<>();
    private final Map<UUID, Topic> byId = new ConcurrentHashMap<>();
    private final Map<Long, Topic> byNumber = new ConcurrentHashMap<>();
    /** Every batch needs several look-ups here, and with many topics each step of one misses the cache. */
    private final PartitionMap<Topic> byAnyNumber = new PartitionMap<>();

    List<Topic> of(String tenant) {
        return byTenant.subSet(new Owned(tenant, 0), new Owned(tenant, Long.MAX_VALUE)).stream()
                .map(owned -> byNumber.get(owned.number()))
                .filter(Objects::nonNull)
                .toList();
    }

    Stream<Topic> newestOf(String tenant) {
        return Stream.iterate(
                        byTenant.lower(new Owned(tenant, Long.MAX_VALUE)),
                        owned -> owned != null && owned.tenant().equals(tenant),
                        byTenant::lower)
                .map(owned -> byNumber.get(owned.number()))
                .filter(Objects::nonNull);
    }

    @Nullable
    String tenantAfter(@Nullable String tenant) {
        Owned next = byTenant.higher(tenant == null ? new Owned("", 0) : new Owned(tenant, Long.MAX_VALUE));
        return next == null ? null : next.tenant();
    }

    @Nullable
    Topic named(String name) {
        return byName.get(name);
    }

    @Nullable
    Topic withId(UUID id) {
        return byId.get(id);
    }

    /** By its own number, or by one that it got as it grew. */
    @Nullable
    Topic numbered(long number) {
        return byAnyNumber.get(number);
    }

    Collection<Topic> all() {
        return Collections.unmodifiableCollection(byNumber.values());
    }

    /** Returns the topic that it replaces. */
    @Nullable
    Topic put(Topic topic) {
        byAnyNumber.put(topic.number(), topic);
        topic.addedNumbers().forEach(added -> byAnyNumber.put(added, topic));
        Topic before = byNumber.put(topic.number(), topic);
        byId.put(topic.id(), topic);
        byName.put(topic.name(), topic);
        byTenant.add(new Owned(topic.tenant(), topic.number()));
        return before;
    }

    @Nullable
    Topic remove(long number) {
        Topic topic = byNumber.remove(number);
        if (topic != null) {
            topic.numbers().forEach(byAnyNumber::remove);
            byId.remove(topic.id(), topic);
            byName.remove(topic.name(), topic);
            byTenant.remove(new Owned(topic.tenant(), number));
        }
        return topic;
    }
}
