package quire.protocol;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What a node measures for the controller's balancing.
 *
 * @param loads of the journals that it leads
 * @param delays of its followers, since its last report
 * @param commits of its own clients' writes, since its last report
 * @param relief always 0, as in a {@link ControlMessage.Ping}
 * @param hasRoom whether its disk has space to spare
 * @param holed the journals of which it knows its replica to be damaged
 * @param awaitsHandoffs whether a move into one of its quiet journals is unfinished
 * @param backlogBytes what it has read for consumers that are behind, since its last report
 * @param isFull whether its disk takes no more messages
 * @param copiedBytes what it has copied from other replicas, since it started
 * @param isHeldBack whether its own limit on copying may be what slows its copies
 */
public record NodeReport(
        List<Load> loads,
        List<Delay> delays,
        Commits commits,
        int relief,
        boolean hasRoom,
        List<Integer> holed,
        boolean awaitsHandoffs,
        long backlogBytes,
        boolean isFull,
        long copiedBytes,
        boolean isHeldBack) {
    /**
     * One journal's writes. A write's cost is its bytes, and a fixed amount for being a request.
     *
     * @param otherCostPerSecond of all but the {@code hot} partitions
     * @param hot the hottest of a hot journal's partitions, or of those that should leave a quiet one
     * @param cooled some of a hot journal's partitions that should go home
     * @param bytesPerSecond of the batches alone, in the last few seconds
     */
    public record Load(
            int journal,
            long otherCostPerSecond,
            long retainedBytes,
            List<HotPartition> hot,
            List<CooledPartition> cooled,
            long bytesPerSecond) {
        public Load(
                int journal,
                long otherCostPerSecond,
                long retainedBytes,
                List<HotPartition> hot,
                List<CooledPartition> cooled) {
            this(journal, otherCostPerSecond, retainedBytes, hot, cooled, 0);
        }

        public Load withBytesPerSecond(long rate) {
            return new Load(journal, otherCostPerSecond, retainedBytes, hot, cooled, rate);
        }

        public Load withCostsTimes(double factor) {
            List<HotPartition> scaled = hot.stream()
                    .map(one -> new HotPartition(
                            one.partitionId, one.piece, one.pieces, Math.round(factor * one.costPerSecond)))
                    .toList();
            return new Load(
                    journal, Math.round(factor * otherCostPerSecond), retainedBytes, scaled, cooled, bytesPerSecond);
        }

        public long costPerSecond() {
            return otherCostPerSecond
                    + hot.stream().mapToLong(HotPartition::costPerSecond).sum();
        }

        void write(ByteWriter out) {
            out.int32(journal)
                    .int64(otherCostPerSecond)
                    .int64(retainedBytes)
                    .structs(hot, HotPartition::write)
                    .structs(cooled, CooledPartition::write)
                    .int64(bytesPerSecond);
        }

        static Load read(ByteReader in) {
            return new Load(
                    in.int32(),
                    in.int64(),
                    in.int64(),
                    in.structs(HotPartition::read),
                    in.structs(CooledPartition::read),
                    in.int64());
        }
    }

    /**
     * @param piece the number of its open piece
     * @param pieces how many it has, the open one included
     */
    public record HotPartition(long partitionId, int piece, int pieces, long costPerSecond) {
        void write(ByteWriter out) {
            out.int64(partitionId).int32(piece).int32(pieces).int64(costPerSecond);
        }

        static HotPartition read(ByteReader in) {
            return new HotPartition(in.int64(), in.int32(), in.int32(), in.int64());
        }
    }

    /** @param piece the number of its open piece */
    public record CooledPartition(long partitionId, int piece) {
        void write(ByteWriter out) {
            out.int64(partitionId).int32(piece);
        }

        static CooledPartition read(ByteReader in) {
            return new CooledPartition(in.int64(), in.int32());
        }
    }

    /**
     * Some entries that a follower was sent.
     *
     * @param micros how long it took to acknowledge them, in all
     * @param rivalMicros how long their journals' other followers took
     */
    public record Delay(int node, int entries, long micros, long rivalMicros) {
        public Delay plus(Delay other) {
            return new Delay(node, entries + other.entries, micros + other.micros, rivalMicros + other.rivalMicros);
        }

        void write(ByteWriter out) {
            out.int32(node).int32(entries).int64(micros).int64(rivalMicros);
        }

        static Delay read(ByteReader in) {
            return new Delay(in.int32(), in.int32(), in.int64(), in.int64());
        }
    }

    /** @param micros how long the batches waited for their acknowledgements, in all */
    public record Commits(long batches, long micros) {
        public Commits plus(Commits other) {
            return new Commits(batches + other.batches, micros + other.micros);
        }

        public double meanMicros() {
            return (double) micros / batches;
        }

        void write(ByteWriter out) {
            out.int64(batches).int64(micros);
        }

        static Commits read(ByteReader in) {
            return new Commits(in.int64(), in.int64());
        }
    }

    void write(ByteWriter out) {
        out.structs(loads, Load::write)
                .structs(delays, Delay::write)
                .struct(commits, Commits::write)
                .int32(relief)
                .bool(hasRoom)
                .list(holed, (item, o) -> o.int32(item))
                .bool(awaitsHandoffs)
                .int64(backlogBytes)
                .bool(isFull)
                .int64(copiedBytes)
                .bool(isHeldBack);
    }

    static NodeReport read(ByteReader in) {
        return new NodeReport(
                in.structs(Load::read),
                in.structs(Delay::read),
                in.struct(Commits::read),
                in.int32(),
                in.bool(),
                in.list(ByteReader::int32),
                in.bool(),
                in.int64(),
                in.bool(),
                in.int64(),
                in.bool());
    }
}
