package quire.system.neighbours.wire;

import java.io.IOException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;

/** A reply that holds an error. */
public final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final Errors error;

    private Refusal(Errors error) {
        super(error.name());
        this.error = error;
    }

    public static void check(short code) throws Refusal {
        if (code != 0) {
            throw new Refusal(Errors.forCode(code));
        }
    }

    static void check(AbstractResponse reply) throws Refusal {
        for (Errors error : reply.errorCounts().keySet()) {
            check(error.code());
        }
    }

    /** Whether it only says to ask another node. */
    public boolean isRedirect() {
        return error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.NOT_COORDINATOR;
    }
}
