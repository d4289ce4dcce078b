package quire.protocol;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.metadata.NodeCondition;
import quire.protocol.NodeReport.Delay;

/**
 * What a node has seen of its own and other nodes' progress since its last report. It judges nothing.
 *
 * @param echoes of the probes that it has sent its neighbours
 * @param writes how long the replicas of its journals, its own included, took to flush entries. Hot journals don't count.
 * @param stalledPeers the nodes to which its probes or entries have not got through for seconds
 * @param flushAgeMicros how long its flush has been under way, to the last tick
 * @param readMicros how long its latest trial read took, or has taken so far
 * @param faults what it knows to be wrong with itself
 * @param carriedBytes rises by what it writes to its log, sends on as a leader, and reads for consumers that are behind
 * @param isWarmingUp whether its process is so new that it must be expected to be slow
 * @param fullLinks the nodes to which it has more to send than gets through, though much does
 * @param cpuWaitMicros the longest that want of CPU has lately held up its engine between two ticks
 * @param areRepliesQueued whether it sends clients much, and that has lately met a queue in the network
 * @param flushedBytes rises with each flush; 0 if it isn't told
 * @param flushMicros how long its latest flushes took
 * @param isHoldingBack whether busy tenants are waiting, since its quiet writes are late or a link is full
 */
public record Vitals(
        List<Echoes> echoes,
        List<Delay> writes,
        List<Integer> stalledPeers,
        long flushAgeMicros,
        long readMicros,
        List<NodeCondition> faults,
        long carriedBytes,
        boolean isWarmingUp,
        @Since(2) List<Integer> fullLinks,
        @Since(2) long cpuWaitMicros,
        @Since(2) boolean areRepliesQueued,
        @Since(2) long flushedBytes,
        @Since(2) long flushMicros,
        @Since(3) boolean isHoldingBack,
        @Since(4) CpuUse cpu) {

    /**
     * In about the last second. Both are 0 where the system keeps no count.
     *
     * @param usedPercent of one core, by all the node's threads
     * @param waitedPercent the part of that time for which its engine waited for a core
     */
    public record CpuUse(int usedPercent, int waitedPercent) {
        public static final CpuUse UNKNOWN = new CpuUse(0, 0);

        void write(ByteWriter out) {
            out.int32(usedPercent).int32(waitedPercent);
        }

        static CpuUse read(ByteReader in) {
            return new CpuUse(in.int32(), in.int32());
        }
    }

    /**
     * @param micros their round trips, in all
     * @param leastMicros the quickest ever, which is distance
     */
    public record Echoes(int peer, int count, long micros, long leastMicros) {
        public Echoes plus(Echoes other) {
            return new Echoes(
                    peer, count + other.count, micros + other.micros, Math.min(leastMicros, other.leastMicros));
        }

        void write(ByteWriter out) {
            out.int32(peer).int32(count).int64(micros).int64(leastMicros);
        }

        static Echoes read(ByteReader in) {
            return new Echoes(in.int32(), in.int32(), in.int64(), in.int64());
        }
    }

    void write(ByteWriter out) {
        out.structs(echoes, Echoes::write)
                .structs(writes, Delay::write)
                .list(stalledPeers, (item, o) -> o.int32(item))
                .int64(flushAgeMicros)
                .int64(readMicros)
                .list(faults, (item, o) -> o.constant(item))
                .int64(carriedBytes)
                .bool(isWarmingUp)
                .list(fullLinks, (item, o) -> o.int32(item))
                .int64(cpuWaitMicros)
                .bool(areRepliesQueued)
                .int64(flushedBytes)
                .int64(flushMicros)
                .bool(isHoldingBack)
                .struct(cpu, CpuUse::write);
    }

    static Vitals read(ByteReader in) {
        return new Vitals(
                in.structs(Echoes::read),
                in.structs(Delay::read),
                in.list(ByteReader::int32),
                in.int64(),
                in.int64(),
                in.list(each -> each.constant(NodeCondition.values())),
                in.int64(),
                in.bool(),
                in.list(ByteReader::int32),
                in.int64(),
                in.bool(),
                in.int64(),
                in.int64(),
                in.bool(),
                in.struct(CpuUse::read));
    }
}
