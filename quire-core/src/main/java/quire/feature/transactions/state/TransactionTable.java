package quire.feature.transactions.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.Entry;
import quire.model.metadata.Topic;
import quire.spi.JournalStateMachine;
import quire.spi.StateMachineType;

/**
 * The transactional ids that one journal coordinates. Every replica keeps them in the orders that a leader needs, so a failover
 * loads and scans nothing.
 *
 * <pre>
 * section:  the ids that have been forgotten, as a list of strings; then the rows, as a list of structures
 * </pre>
 */
public final class TransactionTable implements JournalStateMachine {
    public static final StateMachineType<TransactionTable> TYPE = new StateMachineType<>(
            9, CoordinatorEntry.KINDS, List.of(TransactionRow.class), _ -> new TransactionTable());

    /** One of the tenants that have had a name. */
    public record IdOwner(String tenant, long stamp) {
        public static IdOwner of(TransactionRow row) {
            return new IdOwner(
                    Topic.tenantOf(row.transactionalId()), row.grant().tenantStamp());
        }
    }

    private static final class Holding {
        final NavigableSet<TransactionRow> oldestFirst = orderedBy(TransactionRow::changedMillis);
        long weight;
    }

    private final Map<String, TransactionRow> rows = new HashMap<>();
    private final Map<IdOwner, Holding> holdings = new HashMap<>();
    private final NavigableSet<TransactionRow> open = orderedBy(TransactionRow::deadlineMillis);
    private final NavigableSet<TransactionRow> unsettled = orderedBy(TransactionRow::changedMillis);
    private Set<String> changed = new HashSet<>();
    private long weight;
    private boolean isUsed;

    private static NavigableSet<TransactionRow> orderedBy(ToLongFunction<TransactionRow> time) {
        return new TreeSet<>(Comparator.comparingLong(time).thenComparing(TransactionRow::transactionalId));
    }

    public @Nullable TransactionRow row(String transactionalId) {
        return rows.get(transactionalId);
    }

    public Stream<IdOwner> owners() {
        return holdings.keySet().stream();
    }

    /** A view, with the longest unchanged first. */
    public Collection<TransactionRow> rowsOf(IdOwner owner) {
        return holdings.get(owner) instanceof Holding held
                ? Collections.unmodifiableCollection(held.oldestFirst)
                : List.of();
    }

    public Stream<TransactionRow> open() {
        return open.stream();
    }

    public Stream<TransactionRow> overdueAt(long nowMillis) {
        return open.stream().takeWhile(row -> row.deadlineMillis() <= nowMillis);
    }

    public Stream<TransactionRow> unsettled() {
        return unsettled.stream();
    }

    /** See {@link TransactionRow#weight}. */
    public long weight() {
        return weight;
    }

    public long weightOf(IdOwner owner) {
        return holdings.get(owner) instanceof Holding held ? held.weight : 0;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void apply(Entry entry) {
        if (entry.payload() instanceof CoordinatorEntry change) {
            TransactionRow before = rows.get(change.transactionalId());
            TransactionRow after = change.applyTo(before, entry.position(), entry.timeMillis());
            if (after != before) {
                replace(change.transactionalId(), after);
                changed.add(change.transactionalId());
            }
        }
    }

    private void replace(String transactionalId, @Nullable TransactionRow row) {
        isUsed = true;
        if (rows.remove(transactionalId) instanceof TransactionRow before) {
            unlist(before);
        }
        if (row != null) {
            rows.put(row.transactionalId(), row);
            list(row);
        }
    }

    private void list(TransactionRow row) {
        Holding held = holdings.computeIfAbsent(IdOwner.of(row), _ -> new Holding());
        held.oldestFirst.add(row);
        held.weight += row.weight();
        weight += row.weight();
        if (row.isOpen()) {
            open.add(row);
        }
        if (!row.isSettled()) {
            unsettled.add(row);
        }
    }

    private void unlist(TransactionRow row) {
        holdings.computeIfPresent(IdOwner.of(row), (_, held) -> {
            held.oldestFirst.remove(row);
            held.weight -= row.weight();
            return held.oldestFirst.isEmpty() ? null : held;
        });
        weight -= row.weight();
        open.remove(row);
        unsettled.remove(row);
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        List<String> ids = (scope == Scope.WHOLE ? rows.keySet() : changed)
                .stream().sorted().toList();
        out.list(ids.stream().filter(id -> !rows.containsKey(id)).toList(), (id, each) -> each.string(id))
                .structs(ids.stream().map(rows::get).filter(Objects::nonNull).toList(), TransactionRow::write);
        if (scope == Scope.CHANGED && !ids.isEmpty()) {
            changed = new HashSet<>();
        }
    }

    @Override
    public boolean isUnused() {
        return !isUsed;
    }

    @Override
    public void read(ByteReader in) {
        isUsed = true;
        in.list(ByteReader::string).forEach(id -> replace(id, null));
        in.structs(TransactionRow::read).forEach(row -> replace(row.transactionalId(), row));
    }
}
