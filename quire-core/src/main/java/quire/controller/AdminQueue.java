package quire.controller;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quire.controller.ControlMessage.AdminRequest;
import quire.model.AdminResult;
import quire.model.Change;
import quire.model.Member;
import quire.model.Receipt;
import quire.model.Receipts;
import quire.model.Ticks;

/** Admin requests that await a commit. Each is carried out once at most, however often and late it arrives. */
final class AdminQueue {
    private static final int COMMANDS_PER_COMMIT = 5_000;

    /** By then the node has sent it again, unless it has given up. */
    private static final int HOLD_TICKS = 2 * Ticks.PER_SECOND;

    record Answer(int node, long requestId, List<AdminResult> results) {}

    private record Arrival(Member from, AdminRequest request, long tick) {}

    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
    private final List<Arrival> held = new ArrayList<>();
    private long tick;

    void add(Member from, AdminRequest request) {
        waiting.add(new Arrival(from, request, tick));
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Whether any request waits to reuse a topic's name. */
    boolean holdsAny() {
        return !held.isEmpty();
    }

    void releaseHeld() {
        waiting.addAll(held);
        held.clear();
    }

    void tick() {
        tick++;
        held.removeIf(arrival -> tick - arrival.tick() > HOLD_TICKS);
    }

    /** Puts as many requests into the draft as fit. The answers hold only if it commits. */
    List<Answer> serve(Administration administration, Receipts committed, Draft draft) {
        Receipts receipts = committed.copy();
        List<Answer> answers = new ArrayList<>();
        for (int commands = 0; commands < COMMANDS_PER_COMMIT && !waiting.isEmpty(); ) {
            Arrival arrival = waiting.remove();
            Member from = arrival.from();
            AdminRequest request = arrival.request();
            boolean stillThere = draft.topology().isRegistered(from);
            if (!stillThere || receipts.isOutdated(from, request.id())) {
                continue;
            }
            Optional<Receipt> earlier = receipts.find(from, request.id());
            if (earlier.isPresent()) {
                answers.add(new Answer(from.node(), request.id(), earlier.get().results()));
            } else if (request.commands().stream().anyMatch(administration::mustWait)) {
                held.add(arrival);
            } else {
                List<AdminResult> results =
                        request.commands().stream().map(administration::execute).toList();
                if (!request.isOnlySync()) {
                    Receipt receipt = new Receipt(from, request.id(), request.floor(), results);
                    receipts.add(receipt);
                    draft.add(new Change.PutReceipt(receipt));
                }
                answers.add(new Answer(from.node(), request.id(), results));
                commands += results.size();
            }
        }
        return answers;
    }
}
