package quire.broker.metadata;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.RequestCancellation;
import quire.model.codec.ByteWriter;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.RestoreStep;
import quire.protocol.ControlMessage.AdminReply;
import quire.protocol.ControlMessage.AdminRequest;

/**
 * One tenant's calls to the controller from this node. They go in order, in requests of bounded size, one request at a
 * time. The controller carries out as much of the start of a request as it likes, and the rest goes in the next, if its
 * caller still waits.
 */
final class AdminCallQueue {
    private static final int REQUEST_BYTES = 64 << 10;
    private static final int COMMAND_BYTES = 32 << 10;
    private static final AdminResult TIMED_OUT =
            AdminResult.refused(AdminResult.Code.TIMED_OUT, "no controller answered in time");
    private static final AdminResult ABANDONED = AdminResult.refused(AdminResult.Code.TIMED_OUT, "its caller had gone");

    private static final class Call {
        final List<AdminCommand> commands;
        final List<AdminResult> results = new ArrayList<>();
        final long deadlineTick;
        final RequestCancellation cancellation;
        final Consumer<List<AdminResult>> done;
        boolean ended;

        /** The controller has turned it back for a change of this version or later. */
        long overtakenFrom;

        Call(
                List<AdminCommand> commands,
                long deadlineTick,
                RequestCancellation cancellation,
                Consumer<List<AdminResult>> done) {
            this.commands = commands;
            this.deadlineTick = deadlineTick;
            this.cancellation = cancellation;
            this.done = done;
        }

        int unanswered() {
            return commands.size() - results.size();
        }
    }

    /** The request that is out. */
    static final class Exchange {
        final AdminRequest request;

        /** For each command. */
        private final List<Call> callers;

        @Nullable
        AdminReply reply;

        private Exchange(AdminRequest request, List<Call> callers) {
            this.request = request;
            this.callers = callers;
        }
    }

    final String tenant;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private int waitingCommands;
    private @Nullable Exchange exchange;

    AdminCallQueue(String tenant) {
        this.tenant = tenant;
    }

    void add(
            List<AdminCommand> commands,
            long deadlineTick,
            RequestCancellation cancellation,
            Consumer<List<AdminResult>> done) {
        calls.add(new Call(commands, deadlineTick, cancellation, done));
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
     * Begins the next exchange. Returns null if it has instead ended a call whose client may have given up, or refused a command that is
     * too large ever to send.
     *
     * @param floor see {@link AdminRequest}
     */
    @Nullable
    Exchange begin(long id, long floor, VersionTimes versions) {
        long firstUnseen = 0;
        List<AdminCommand> commands = new ArrayList<>();
        List<Call> callers = new ArrayList<>();
        ByteWriter sizer = new ByteWriter();
        filling:
        for (Call call : calls) {
            long its = versions.firstUnseenBy(call.cancellation);
            if (its <= call.overtakenFrom && commands.isEmpty()) {
                giveUp(call, call.overtakenFrom == 0 ? ABANDONED : AdminResult.OVERTAKEN);
                return null;
            }
            if (its <= call.overtakenFrom || its < firstUnseen) {
                break;
            }
            firstUnseen = commands.isEmpty() ? its : firstUnseen;
            for (AdminCommand command : call.commands.subList(call.results.size(), call.commands.size())) {
                int before = sizer.size();
                AdminCommand.write(command, sizer);
                // A restored row may have grown over many commands, and can't be split.
                boolean mayBeOfAnySize = command instanceof RestoreStep && commands.isEmpty();
                if (!mayBeOfAnySize && (sizer.size() - before > COMMAND_BYTES || sizer.size() > REQUEST_BYTES)) {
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
        exchange = new Exchange(new AdminRequest(id, floor, tenant, commands, firstUnseen), callers);
        return exchange;
    }

    /** Ends the exchange, with the results of its first commands. There are none if the very first was overtaken. */
    void finish(Exchange ended, List<AdminResult> results) {
        if (results.isEmpty()) {
            ended.callers.getFirst().overtakenFrom = ended.request.firstUnseenVersion();
        }
        for (int i = 0; i < Math.min(results.size(), ended.callers.size()); i++) {
            answer(ended.callers.get(i), results.get(i));
        }
        exchange = null;
    }

    /** A request is sent again for as long as anybody waits for a part of it. */
    void expire(long tick) {
        calls.stream().filter(call -> tick > call.deadlineTick).toList().forEach(call -> giveUp(call, TIMED_OUT));
        if (exchange != null && exchange.callers.stream().allMatch(call -> call.ended)) {
            exchange = null;
        }
    }

    private void giveUp(Call call, AdminResult result) {
        waitingCommands -= call.unanswered();
        call.results.addAll(Collections.nCopies(call.unanswered(), result));
        end(call);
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
