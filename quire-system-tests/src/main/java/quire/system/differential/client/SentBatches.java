package quire.system.differential.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an idempotent producer has sent to one partition. */
final class SentBatches {
    record Numbering(short epoch, int sequence, int count) {}

    private final List<Numbering> sent = new ArrayList<>();
    private final Map<Numbering, JsonNode> descriptions = new HashMap<>();
    private int accepted;
    private short firstEpoch = 1;
    private short highestEpoch;

    /** In an epoch above all that it has used, and with one to spare for a fenced batch. */
    void startOver() {
        sent.clear();
        accepted = 0;
        firstEpoch = (short) (highestEpoch + 2);
    }

    boolean isNew() {
        return accepted == 0;
    }

    /** After a refusal it goes back to the first batch that it has no answer for. */
    void answered(boolean wasAccepted) {
        if (wasAccepted) {
            accepted = sent.size();
        } else {
            sent.subList(accepted, sent.size()).clear();
        }
        descriptions.keySet().retainAll(sent);
    }

    /** A retry has its original's messages, unless it is to be flawed. */
    JsonNode contentsOf(Numbering numbering, JsonNode description) {
        return description.path("flaw").asText().isEmpty()
                ? descriptions.computeIfAbsent(numbering, _ -> description)
                : description;
    }

    Numbering number(String symbol, int count) {
        Numbering last = sent.isEmpty() ? new Numbering(firstEpoch, 0, 0) : sent.getLast();
        int next = last.sequence() + last.count();
        return switch (sent.isEmpty() ? "next" : symbol) {
            case "next" -> remember(new Numbering(last.epoch(), next, count));
            case "bump" -> remember(new Numbering((short) (last.epoch() + 1), 0, count));
            case "retry" -> last;
            case "older" -> sent.get(Math.max(0, sent.size() - 2 * count));
            case "gap" -> new Numbering(last.epoch(), next + 100, count);
            case "fenced" -> new Numbering((short) (last.epoch() - 1), next, count);
            default -> throw new IllegalArgumentException("no such sequence: " + symbol);
        };
    }

    private Numbering remember(Numbering numbering) {
        sent.add(numbering);
        highestEpoch = (short) Math.max(highestEpoch, numbering.epoch());
        return numbering;
    }
}
