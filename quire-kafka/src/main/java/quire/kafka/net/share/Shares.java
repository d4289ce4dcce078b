package quire.kafka.net.share;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.kafka.FrontEndClock;

/**
 * One event loop's pools, and who has a {@link Share} of them. Operators, and everybody while authentication is off, are
 * one caller, but each of their connections has its own request memory, so that a flood is paused before a quiet client.
 */
public final class Shares {
    private static final class Member {
        final Share share;
        int connections;

        Member(Share share) {
            this.share = share;
        }
    }

    private final MemoryPool messages;
    private final MemoryPool questions;
    private final MemoryPool unproved;
    private final MemoryPool replies;
    private final MemoryPool diskReads;
    private final Executor threads;
    private final FrontEndClock clock;
    private final Executor afterOthers;
    private final Map<String, Member> byTenant = new HashMap<>();
    private final Leftovers leftovers = new Leftovers();
    private final RequestMemory commonUnproved;
    private final ReplyMemory commonReplies;
    private final DiskReadMemory commonDiskReads;
    private final SideQueue commonBackground;
    private final SideQueue commonInspector;

    /** @param afterOthers runs a task on the loop, and lets it look at its sockets between long ones */
    public Shares(
            long memoryBytes,
            HugeRequests huge,
            Executor loop,
            Executor afterOthers,
            Executor sideThreads,
            FrontEndClock clock) {
        this.afterOthers = afterOthers;
        this.threads = sideThreads;
        this.clock = clock;
        messages = new MemoryPool(memoryBytes, loop, huge);
        questions = new MemoryPool(memoryBytes / 2, loop, huge);
        unproved = new MemoryPool(memoryBytes / 2, loop, huge);
        commonUnproved = new RequestMemory(unproved, null);
        replies = new MemoryPool(memoryBytes, loop, huge);
        diskReads = new MemoryPool(memoryBytes / 2, loop, huge);
        commonReplies = new ReplyMemory(replies, false);
        commonDiskReads = new DiskReadMemory(diskReads, false);
        commonBackground = new SideQueue(threads, clock);
        commonInspector = new SideQueue(threads, clock);
    }

    /** For a new connection, which must {@link #leave} in the end. */
    public Share join(@Nullable String tenant) {
        if (tenant == null) {
            return new Share(
                    new RequestMemory(messages, null),
                    new RequestMemory(questions, null),
                    commonUnproved,
                    commonReplies,
                    commonDiskReads,
                    commonBackground,
                    commonInspector,
                    null,
                    null);
        }
        Member member = byTenant.computeIfAbsent(tenant, this::admit);
        member.connections++;
        return member.share;
    }

    private Member admit(String tenant) {
        return new Member(new Share(
                new RequestMemory(messages, tenant),
                new RequestMemory(questions, tenant),
                new RequestMemory(unproved, tenant),
                new ReplyMemory(replies, true),
                new DiskReadMemory(diskReads, true),
                new SideQueue(threads, clock),
                new SideQueue(threads, clock),
                new LoopTime(afterOthers),
                new LoopTime(afterOthers)));
    }

    public void leave(@Nullable String tenant) {
        if (byTenant.get(tenant) instanceof Member member) {
            member.connections--;
        }
    }

    public Leftovers leftovers() {
        return leftovers;
    }

    /** A share outlasts its connections while it holds anything, or reconnecting would be a way to get another. */
    public void forgetIdleTenants() {
        byTenant.values().removeIf(member -> member.connections == 0 && member.share.isIdle());
    }

    /** For the node's own long tasks. Any thread may call this, and the rest. */
    public Executor background() {
        return commonBackground;
    }

    public long requestBytes() {
        return messages.used.get() + questions.used.get() + unproved.used.get();
    }

    public long replyBytes() {
        return replies.used.get() + diskReads.used.get();
    }

    public long waitingRequests() {
        return messages.waiters.get() + questions.waiters.get() + unproved.waiters.get();
    }
}
