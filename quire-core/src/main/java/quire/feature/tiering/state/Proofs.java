package quire.feature.tiering.state;

import java.util.List;
import java.util.stream.Stream;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * The mark of how far a journal's objects are proven, which means read back whole since their upload. Immutable.
 *
 * <p>An upload counts as soon as the bucket has accepted it, and is unproven until an entry says otherwise. A rewritten object is read back
 * before it counts. So all objects from the first one on are proven, but for the few that are listed. Of earlier ones nothing is known.
 *
 * @param first all zero while there is no mark
 * @param unproven the directory of each, oldest first
 */
@Since(3)
public record Proofs(ObjectName first, List<List<Extent>> unproven) {
    static final Proofs NONE = new Proofs(new ObjectName(0, 0, 0, 0, 0), List.of());

    /** Of an object in the map. */
    public boolean covers(ObjectName object) {
        return hasMark()
                && object.clusterId() == first.clusterId()
                && object.journal() == first.journal()
                && (object.epoch() > first.epoch()
                        || (object.epoch() == first.epoch() && object.sequence() >= first.sequence()))
                && !awaits(object);
    }

    private boolean hasMark() {
        return !first.equals(NONE.first);
    }

    public boolean awaits(ObjectName object) {
        return unprovenObjects().anyMatch(object::equals);
    }

    public Stream<ObjectName> unprovenObjects() {
        return unproven.stream().map(Extent::objectOf);
    }

    public Stream<Extent> unprovenExtents() {
        return unproven.stream().flatMap(List::stream);
    }

    Proofs withUnproven(List<Extent> directory) {
        return new Proofs(
                hasMark() ? first : Extent.objectOf(directory),
                Stream.concat(unproven.stream(), Stream.of(directory)).toList());
    }

    /** The next unproven upload begins another. */
    Proofs withoutMark() {
        return new Proofs(NONE.first, unproven);
    }

    /** @param objects are proven, or have left the map */
    Proofs without(List<ObjectName> objects) {
        return new Proofs(
                first,
                unproven.stream()
                        .filter(directory -> !objects.contains(Extent.objectOf(directory)))
                        .toList());
    }

    void write(ByteWriter out) {
        out.struct(first, ObjectName::write)
                .list(
                        unproven,
                        (directory, o) -> o.bytes(Extent.encode(directory).array()));
    }

    static Proofs read(ByteReader in) {
        return new Proofs(in.struct(ObjectName::read), in.list(i -> Extent.decode(i.view())));
    }
}
