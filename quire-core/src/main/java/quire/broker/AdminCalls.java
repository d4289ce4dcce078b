package quire.broker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.controller.ControlMessage.AdminReply;
import quire.controller.ControlMessage.AdminRequest;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.JournalRow;
import quire.model.Ticks;

/** This node's requests to the controller: sent again when it changes, answered once the local metadata shows them. */
final class AdminCalls {
    private static final int REPEAT_TICKS = 2 * Ticks.PER_SECOND;
    private static final int SYNC_TIMEOUT_MILLIS = 1000;

    private static final class Call {
        final AdminRequest request;
        final Consumer<List<AdminResult>> done;
        final int timeoutTicks;
        int ticks;

        @Nullable
        AdminReply reply;

        Call(AdminRequest request, int timeoutTicks, Consumer<List<AdminResult>> done) {
            this.request = request;
            this.timeoutTicks = timeoutTicks;
            this.done = done;
        }
    }

    private final NodeContext node;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<CompletableFuture<Boolean>> nextSync = new ArrayList<>();
    private boolean syncing;

    AdminCalls(NodeContext node) {
        this.node = node;
    }

    void call(List<AdminCommand> commands, long timeoutMillis, Consumer<List<AdminResult>> done) {
        long id = node.nextRequestId();
        long floor = calls.isEmpty() ? id : calls.keySet().iterator().next();
        Call call = new Call(
                new AdminRequest(id, floor, commands),
                Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE)),
                done);
        calls.put(call.request.id(), call);
        send(call);
    }

    /** Those who ask while a sync is out share the next one, since the answer to that one may predate them. */
    void sync(CompletableFuture<Boolean> result) {
        nextSync.add(result);
        startSync();
    }

    private void startSync() {
        if (syncing || nextSync.isEmpty()) {
            return;
        }
        syncing = true;
        List<CompletableFuture<Boolean>> served = List.copyOf(nextSync);
        nextSync.clear();
        call(List.of(new AdminCommand.Sync()), node.hearsController() ? SYNC_TIMEOUT_MILLIS : 0, results -> {
            syncing = false;
            served.forEach(result -> result.complete(results.getFirst().isOk()));
            startSync();
        });
    }

    void onReply(AdminReply reply) {
        Call call = calls.get(reply.id());
        if (call != null && call.reply == null) {
            call.reply = reply;
            answerReady();
        }
    }

    void answerReady() {
        for (Call call : List.copyOf(calls.values())) {
            if (call.reply != null && call.reply.version() <= node.cluster().version()) {
                finish(call, call.reply.results());
            }
        }
    }

    void onNewController() {
        calls.values().forEach(this::send);
    }

    void tick() {
        for (Call call : List.copyOf(calls.values())) {
            if (++call.ticks > call.timeoutTicks) {
                finish(
                        call,
                        Collections.nCopies(
                                call.request.commands().size(),
                                AdminResult.refused(AdminResult.Code.TIMED_OUT, "no controller answered in time")));
            } else if (call.ticks % REPEAT_TICKS == 0) {
                send(call);
            }
        }
    }

    private void finish(Call call, List<AdminResult> results) {
        calls.remove(call.request.id());
        call.done.accept(results);
    }

    private void send(Call call) {
        if (call.reply == null && node.contact().node() != JournalRow.NOBODY) {
            node.send(node.contact().node(), call.request);
        }
    }
}
