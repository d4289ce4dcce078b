package quire.system.neighbours.wire;

import java.io.IOException;
import java.util.Map;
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

    public static void check(AbstractResponse reply) throws Refusal {
        check(errorIn(reply).code());
    }

    /** The commonest error in the reply, if it has any. */
    public static Errors errorIn(AbstractResponse reply) {
        return reply.errorCounts().entrySet().stream()
                .filter(each -> each.getKey() != Errors.NONE)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(Errors.NONE);
    }

    /** Whether it only says to ask another node. */
    public boolean isRedirect() {
        return error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.NOT_COORDINATOR;
    }
}
