package quire.system.differential;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quire.system.differential.client.SequenceClient;
import quire.system.differential.sequence.RequestStep;

/** Compares one sequence's answers, and keeps the first mismatch that isn't listed. */
final class Judge {
    private final SequenceClient kafka;
    private final SequenceClient quire;
    private final Coverage coverage;
    private Map<String, String> latestFacts = Map.of();
    private @Nullable Mismatch mismatch;
    private boolean stopped;

    Judge(SequenceClient kafka, SequenceClient quire, Coverage coverage) {
        this.kafka = kafka;
        this.quire = quire;
        this.coverage = coverage;
    }

    void compare(RequestStep request, int lane, List<ObjectNode> fromKafka, List<ObjectNode> fromQuire) {
        if (stopped) {
            return;
        }
        coverage.compared(request);
        latestFacts = quire.interpret(request, lane, fromQuire);
        for (Mismatch found : Comparison.of(request, kafka.interpret(request, lane, fromKafka), latestFacts)) {
            Optional<ListedDifference> listed = ListedDifference.covering(found);
            if (listed.isEmpty()) {
                mismatch = found;
                stopped = true;
                return;
            }
            coverage.met(listed.get());
            stopped |= listed.get().endsSequence();
        }
    }

    boolean hasStopped() {
        return stopped;
    }

    @Nullable
    Mismatch mismatch() {
        return mismatch;
    }

    /** Those of Quire's latest answer. */
    Map<String, String> latestFacts() {
        return latestFacts;
    }
}
