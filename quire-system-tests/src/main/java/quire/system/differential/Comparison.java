package quire.system.differential;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.service.Pipe;

/** Compares the facts in two answers. */
final class Comparison {
    private static final int NO_LIMIT = 1 << 20;

    private Comparison() {}

    /** Differing errors come first, and stand for whatever is missing because of them. */
    static List<Mismatch> of(RequestStep request, Map<String, String> kafka, Map<String, String> quire) {
        Set<String> paths = new LinkedHashSet<>(kafka.keySet());
        paths.addAll(quire.keySet());
        List<Mismatch> found = new ArrayList<>();
        List<String> explained = new ArrayList<>();
        paths.stream()
                .sorted(Comparator.comparing((String path) -> !isError(path))
                        .thenComparing(path -> isError(path) && !path.equals(Pipe.UNANSWERED) ? path.length() : 0))
                .map(path -> new Mismatch(request, path, kafka, quire))
                .filter(fact -> !fact.kafka().equals(fact.quire()) && !isOtherPortion(fact))
                .forEachOrdered(mismatch -> {
                    if (explained.stream().noneMatch(mismatch.path()::startsWith)) {
                        found.add(mismatch);
                    }
                    if (isError(mismatch.path())) {
                        explained.add(mismatch.beside(""));
                    }
                });
        return found;
    }

    private static boolean isError(String path) {
        return path.equals(Pipe.UNANSWERED) || path.endsWith("errorCode");
    }

    /**
     * How many batches a fetch returns is the broker's choice, within two rules. The first partition that has any gets
     * one, whatever its size, or it could starve. And no partition gets more than its limit, which Kafka fills unless
     * the limit on the whole answer stops it.
     */
    private static boolean isOtherPortion(Mismatch fact) {
        if (!fact.path().endsWith(".records")) {
            return false;
        }
        JsonNode maxBytes = fact.request().body().path("maxBytes");
        if (fact.quire().startsWith(fact.kafka())) {
            return maxBytes.asInt(NO_LIMIT) < NO_LIMIT;
        }
        return fact.kafka().startsWith(fact.quire()) && !(fact.quire().isEmpty() && isFirstWithRecords(fact));
    }

    private static boolean isFirstWithRecords(Mismatch fact) {
        return fact.kafkaFacts().entrySet().stream()
                .filter(other ->
                        other.getKey().endsWith(".records") && !other.getValue().isEmpty())
                .limit(1)
                .anyMatch(first -> first.getKey().equals(fact.path()));
    }
}
