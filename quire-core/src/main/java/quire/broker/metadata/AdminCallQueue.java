package quire.broker.metadata;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.ByteWriter;
import quire.protocol.ControlMessage.AdminReply;
import quire.protocol.ControlMessage.AdminRequest;

/**
 * One tenant's calls to the controller from this node. They go in order, in requests of bounded size, one request at a
 * time. The controller carries out as much of the start of a request as it likes, and the rest goes in the next.
 */
final class AdminCallQueue {
    private static final int REQUEST_BYTES = 64 << 10;
    private static final int COMMAND_BYTES = 32 << 10;
    private static final AdminResult TIMED_OUT =
            AdminResult.refused(AdminResult.Code.TIMED_OUT, "no controller answered in time");

    private static final class Call {
        final List<AdminCommand> commands;
        final List<AdminResult> results = new ArrayList<>();
        final long deadlineTick;
        final Consumer<List<AdminResult>> done;
        boolean ended;

        Call(List<AdminCommand> commands, long deadlineTick, Consumer<List<AdminResult>> done) {
            this.commands = commands;
            this.deadlineTick = deadlineTick;
            this.done = done;
        }

        int unanswered() {
            return commands.size() - results.size();
        }
    }

    /** The request that is out. */
    static final class Exchange {
        final AdminRequest request;
        final long sentTick;

        /** For each command. */
        private final List<Call> callers;

        @Nullable
        AdminReply reply;

        private Exchange(AdminRequest request, List<Call> callers, long sentTick) {
            this.request = request;
            this.callers = callers;
            this.sentTick = sentTick;
        }
    }

    final String tenant;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private int waitingCommands;
    private @Nullable Exchange exchange;

    AdminCallQueue(String tenant) {
        this.tenant = tenant;
    }

    void add(List<AdminCommand> commands, long deadlineTick, Consumer<List<AdminResult>> done) {
        calls.add(new Call(commands, deadlineTick, done));
        waitingCommands += commands.size();
    }

    int waitingCommands() {
        return waitingCommands;
    }

    boolean isIdle() {
        return calls.isEmpty();
    }

    @Nullable
    Exchange exchange() {
        return exchange;
    }

    /**
     * Begins the next exchange. Returns null if the next command is too large ever to send, having refused it.
     *
     * @param floor see {@link AdminRequest}
     */
    @Nullable
    Exchange begin(long id, long floor, long tick) {
        List<AdminCommand> commands = new ArrayList<>();
        List<Call> callers = new ArrayList<>();
        ByteWriter sizer = new ByteWriter();
        filling:
        for (Call call : calls) {
            for (AdminCommand command : call.commands.subList(call.results.size(), call.commands.size())) {
                int before = sizer.size();
                AdminCommand.write(command, sizer);
                if (sizer.size() - before > COMMAND_BYTES || sizer.size() > REQUEST_BYTES) {
                    break filling;
                }
                commands.add(command);
                callers.add(call);
            }
        }
        if (commands.isEmpty()) {
            answer(
                    calls.element(),
                    AdminResult.refused(
                            AdminResult.Code.INVALID, "a command can be at most " + COMMAND_BYTES + " bytes"));
            return null;
        }
        exchange = new Exchange(new AdminRequest(id, floor, tenant, commands), callers, tick);
        return exchange;
    }

    /** Ends the exchange, with the results of its first commands. */
    void finish(Exchange ended, List<AdminResult> results) {
        for (int i = 0; i < Math.min(results.size(), ended.callers.size()); i++) {
            answer(ended.callers.get(i), results.get(i));
        }
        exchange = null;
    }

    /** A request is sent again for as long as anybody waits for a part of it. */
    void expire(long tick) {
        for (Call call : calls.stream().filter(call -> tick > call.deadlineTick).toList()) {
            waitingCommands -= call.unanswered();
            call.results.addAll(Collections.nCopies(call.unanswered(), TIMED_OUT));
            end(call);
        }
        if (exchange != null && exchange.callers.stream().allMatch(call -> call.ended)) {
            exchange = null;
        }
    }

    private void answer(Call call, AdminResult result) {
        if (!call.ended) {
            call.results.add(result);
            waitingCommands--;
            if (call.unanswered() == 0) {
                end(call);
            }
        }
    }

    private void end(Call call) {
        call.ended = true;
        calls.remove(call);
        call.done.accept(call.results);
    }
}
