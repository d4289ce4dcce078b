package quire.model.metadata;

import java.util.Objects;
import java.util.Optional;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * The program that a node runs.
 *
 * @param oldest the first cluster version that it can work under
 * @param newest the last
 */
public record Build(String release, int oldest, int newest) {
    /** Raise {@code newest} with the first change of a format after a release. An older cluster comes to {@code oldest} by a full stop. */
    public static final Build THIS = new Build(
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged"), 2, 4);

    /** Why it must not run under that version; empty if it may. */
    public Optional<String> refusal(int clusterVersion) {
        if (clusterVersion >= oldest && clusterVersion <= newest) {
            return Optional.empty();
        }
        return Optional.of("the cluster is at version %d, and Quire %s supports only %d to %d; run %s"
                .formatted(
                        clusterVersion,
                        release,
                        oldest,
                        newest,
                        clusterVersion > newest
                                ? "the release that the upgrade was finalised with, or a later one"
                                : "an earlier release first, and finalise that"));
    }

    public void write(ByteWriter out) {
        out.string(release).int32(oldest).int32(newest);
    }

    public static Build read(ByteReader in) {
        return new Build(in.string(), in.int32(), in.int32());
    }
}
