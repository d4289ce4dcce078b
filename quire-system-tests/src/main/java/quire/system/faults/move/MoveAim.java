package quire.system.faults.move;

import java.util.List;
import java.util.stream.Stream;

/** Whom a fault strikes in a move, and when. */
public record MoveAim(Role role, Step step) {
    public enum Role {
        SOURCE,
        TARGET,
        CONTROLLER
    }

    /** What has just happened. */
    public enum Step {
        /** The request is on its way to the source's leader. */
        REQUESTED,
        /** The route is committed, and the seal is not. */
        ROUTED,
        /** The seal has had time to commit, and the handoff's entry can't. */
        SEALED,
        /** The new piece serves. */
        CONTINUED
    }

    public static List<MoveAim> all() {
        return Stream.of(Role.values())
                .flatMap(role -> Stream.of(Step.values()).map(step -> new MoveAim(role, step)))
                .toList();
    }

    @Override
    public String toString() {
        return step + " " + role;
    }
}
