package quire.model.metadata;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * Says from whose backups this cluster was made, if it was.
 *
 * @param isUnderWay whether journals may still lack their pieces. Nothing is served or changed meanwhile.
 * @param asOfMillis only backups from up to this wall time count, so that a restore which is begun again takes the same ones
 * @param sources the clusters whose objects it reads: the one that it was restored from, and then that one's sources
 * @param ownsSources whether an operator has said that those are gone for good. Only then does it delete their objects.
 * @param firstNewProducerId once it has finished, producers below this id are from those clusters
 */
public record Restoration(
        boolean isUnderWay,
        long asOfMillis,
        List<Source> sources,
        boolean ownsSources,
        @Since(3) long firstNewProducerId) {
    public static final Restoration NONE = new Restoration(false, 0, List.of(), false);

    public Restoration(boolean isUnderWay, long asOfMillis, List<Source> sources, boolean ownsSources) {
        this(isUnderWay, asOfMillis, sources, ownsSources, 0);
    }

    public record Source(long clusterId, String prefix) {
        void write(ByteWriter out) {
            out.int64(clusterId).string(prefix);
        }

        static Source read(ByteReader in) {
            return new Source(in.int64(), in.string());
        }
    }

    public Restoration finished(long nextProducerId) {
        return new Restoration(false, asOfMillis, sources, false, nextProducerId);
    }

    public Restoration owningSources() {
        return new Restoration(false, asOfMillis, sources, true, firstNewProducerId);
    }

    public void write(ByteWriter out) {
        out.bool(isUnderWay)
                .int64(asOfMillis)
                .structs(sources, Source::write)
                .bool(ownsSources)
                .int64(firstNewProducerId);
    }

    public static Restoration read(ByteReader in) {
        return new Restoration(in.bool(), in.int64(), in.structs(Source::read), in.bool(), in.int64());
    }
}
