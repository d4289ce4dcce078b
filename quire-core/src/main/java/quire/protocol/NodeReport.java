package quire.protocol;

import java.util.List;
import quire.model.ByteReader;
import quire.model.ByteWriter;

/**
 * What a node measures for the controller's balancing.
 *
 * @param loads of the journals that it leads
 * @param delays of its followers, since its last report
 * @param commits of its own clients' writes, since its last report
 * @param relief what a controller last told it in a ping, so that the next controller knows
 * @param hasRoom whether its disk has space to spare
 * @param holed the journals of which it knows its replica to be damaged
 */
public record NodeReport(
        List<Load> loads, List<Delay> delays, Commits commits, int relief, boolean hasRoom, List<Integer> holed) {
    public record Load(int journal, long costPerSecond, long retainedBytes) {}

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
    }

    /** @param micros how long the batches waited for their acknowledgements, in all */
    public record Commits(long batches, long micros) {
        public Commits plus(Commits other) {
            return new Commits(batches + other.batches, micros + other.micros);
        }

        public double meanMicros() {
            return (double) micros / batches;
        }
    }

    void write(ByteWriter out) {
        out.list(
                        loads,
                        (load, o) -> o.int32(load.journal())
                                .int64(load.costPerSecond())
                                .int64(load.retainedBytes()))
                .list(
                        delays,
                        (delay, o) -> o.int32(delay.node())
                                .int32(delay.entries())
                                .int64(delay.micros())
                                .int64(delay.rivalMicros()))
                .int64(commits.batches())
                .int64(commits.micros())
                .int32(relief)
                .bool(hasRoom)
                .list(holed, (journal, o) -> o.int32(journal));
    }

    static NodeReport read(ByteReader in) {
        return new NodeReport(
                in.list(i -> new Load(i.int32(), i.int64(), i.int64())),
                in.list(i -> new Delay(i.int32(), i.int32(), i.int64(), i.int64())),
                new Commits(in.int64(), in.int64()),
                in.int32(),
                in.bool(),
                in.list(ByteReader::int32));
    }
}
