package quire.feature.transactions.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.model.codec.ByteReader;
import quire.model.codec.Kinds;
import quire.model.entry.FeaturePayload;

/**
 * The entries of {@link TransactionTable}. A leader judges requests by committed rows while other entries are on their way, so each
 * entry names the state that it was meant for, and does nothing to any other.
 */
public sealed interface CoordinatorEntry extends FeaturePayload {
    String transactionalId();

    /** The row afterwards, which is the same object if nothing changes. */
    @Nullable
    TransactionRow applyTo(@Nullable TransactionRow row, long position, long nowMillis);

    @Override
    default int fieldBytes() {
        return 96 + transactionalId().length();
    }

    /** Adds partitions to a transaction, and opens it if need be. The leader has then seen the row's earlier ending confirmed. */
    record AddPartitions(ProducerSession producer, long serial, List<Long> partitionIds) implements CoordinatorEntry {
        @Override
        public String transactionalId() {
            return producer.transactionalId();
        }

        @Override
        public @Nullable TransactionRow applyTo(@Nullable TransactionRow row, long position, long nowMillis) {
            if (row == null || !row.grant().isHeldBy(producer) || row.serial() != serial) {
                return row;
            }
            return new TransactionRow(
                    row.transactionalId(),
                    row.isOpen() ? row.revision() : position,
                    row.isOpen() ? row.changedMillis() : nowMillis,
                    row.grant(),
                    addedTo(row.enlisted()),
                    row.latest(),
                    Ending.NONE);
        }

        /** It runs on every replica for each widening, so it copies a wide transaction's list without boxing or sorting that. */
        private List<Long> addedTo(List<Long> enlisted) {
            var all = new LongArrayList(enlisted);
            partitionIds.stream().mapToLong(Long::longValue).sorted().forEachOrdered(id -> {
                int place = Arrays.binarySearch(all.elements(), 0, all.size(), id);
                if (place < 0) {
                    all.add(-place - 1, id);
                }
            });
            return LongLists.unmodifiable(all);
        }

        @Override
        public int fieldBytes() {
            return 32 + transactionalId().length() + Long.BYTES * partitionIds.size();
        }
    }

    /** @param decision of the open transaction, if the row has one at that revision */
    record ReplaceGrant(String transactionalId, long revision, Grant grant, Decision decision)
            implements CoordinatorEntry {
        @Override
        public @Nullable TransactionRow applyTo(@Nullable TransactionRow row, long position, long nowMillis) {
            if (revision != (row == null ? TransactionRow.ABSENT : row.revision())) {
                return row;
            }
            if (row == null) {
                return new TransactionRow(
                        transactionalId, position, nowMillis, grant, List.of(), Ending.NONE, Ending.NONE);
            }
            return new TransactionRow(
                    row.transactionalId(),
                    position,
                    nowMillis,
                    grant,
                    List.of(),
                    row.isOpen() ? new Ending(decision, row.enlisted()) : row.latest(),
                    row.isOpen() ? row.latest() : row.earlier());
        }
    }

    /** Every partition has confirmed the transactions up to this one. */
    record Settle(String transactionalId, long serial) implements CoordinatorEntry {
        @Override
        public @Nullable TransactionRow applyTo(@Nullable TransactionRow row, long position, long nowMillis) {
            return row == null || row.latest().decision().serial() != serial
                    ? row
                    : new TransactionRow(
                            row.transactionalId(),
                            row.revision(),
                            row.changedMillis(),
                            row.grant(),
                            row.enlisted(),
                            new Ending(row.latest().decision(), List.of()),
                            Ending.NONE);
        }
    }

    /** For a row that was idle at that revision. */
    record ForgetId(String transactionalId, long revision) implements CoordinatorEntry {
        @Override
        public @Nullable TransactionRow applyTo(@Nullable TransactionRow row, long position, long nowMillis) {
            return row != null && row.revision() == revision ? null : row;
        }
    }

    Kinds<FeaturePayload> KINDS = new Kinds<FeaturePayload>("journal entry")
            .add(
                    144,
                    AddPartitions.class,
                    (m, out) -> out.struct(m.producer(), ProducerSession::write)
                            .int64(m.serial())
                            .list(m.partitionIds(), (id, each) -> each.int64(id)),
                    in -> new AddPartitions(in.struct(ProducerSession::read), in.int64(), in.list(ByteReader::int64)))
            .add(
                    145,
                    ReplaceGrant.class,
                    (m, out) -> out.string(m.transactionalId())
                            .int64(m.revision())
                            .struct(m.grant(), Grant::write)
                            .struct(m.decision(), Decision::write),
                    in -> new ReplaceGrant(in.string(), in.int64(), in.struct(Grant::read), in.struct(Decision::read)))
            .add(
                    146,
                    Settle.class,
                    (m, out) -> out.string(m.transactionalId()).int64(m.serial()),
                    in -> new Settle(in.string(), in.int64()))
            .add(
                    147,
                    ForgetId.class,
                    (m, out) -> out.string(m.transactionalId()).int64(m.revision()),
                    in -> new ForgetId(in.string(), in.int64()));
}
