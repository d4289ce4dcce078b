package quire.broker.journal;

import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus.Reach;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.BrokerStatus.Role;
import quire.broker.catchup.ReplicaRepair;
import quire.broker.replica.LocalJournal;
import quire.feature.producers.Producers;
import quire.model.Headroom;
import quire.model.entry.Payload;
import quire.model.metadata.CommitFloor;

/** Says for operators what one replica is doing, and what its journal waits for. */
final class ReplicaStatusReporter {
    private final LocalJournal journal;
    private final RoleSwitch roles;
    private final ReplicaRepair repair;

    ReplicaStatusReporter(LocalJournal journal, RoleSwitch roles, ReplicaRepair repair) {
        this.journal = journal;
        this.roles = roles;
        this.repair = repair;
    }

    ReplicaStatus report() {
        LeaderRole leading = roles.leading();
        return new ReplicaStatus(
                journal.id(),
                role(leading, roles.following()),
                journal.row().epoch(),
                journal.replica().committedEnd(),
                journal.replica().end(),
                leading == null ? 0 : leading.leader().lagEntries(),
                journal.replica().state().partitionCount(),
                Producers.of(journal.replica().state()).size(),
                leading == null ? 0 : leading.committedBytesPerSecond(),
                journal.replica().retainedBytes() + undecidedBytes(),
                repair.damage(),
                waitingFor(leading),
                reach());
    }

    /** While nothing can be committed, a restarted replica can't tell that its last batches were acknowledged. */
    private long undecidedBytes() {
        if (journal.row().hasLeader() && !journal.replicaSet().isShortOfCopies()) {
            return 0;
        }
        long total = 0;
        for (long position = journal.replica().committedEnd();
                position < journal.replica().end();
                position++) {
            if (journal.replica().entry(position).payload() instanceof Payload.Batch batch) {
                total += batch.bytes().length();
            }
        }
        return total;
    }

    private Reach reach() {
        long length = journal.replica().end();
        var end = new CommitFloor(journal.replica().epochBefore(length), length);
        return new Reach(
                journal.row().isUnverified() ? end : journal.lastWritten(),
                end,
                journal.row().floor());
    }

    private Role role(@Nullable LeaderRole leading, @Nullable FollowerRole following) {
        if (roles.isOutOfService()) {
            return Role.OUT_OF_SERVICE;
        }
        if (leading != null) {
            return leading.log().isServing() ? Role.LEADER : Role.STARTING_LEADER;
        }
        if (following == null) {
            return Role.LEADERLESS;
        }
        if (journal.row().inSync().contains(journal.self())) {
            return Role.FOLLOWER;
        }
        return following.isCopying() ? Role.COPYING : Role.CATCHING_UP;
    }

    private String waitingFor(@Nullable LeaderRole leading) {
        if (roles.isOutOfService()) {
            return "an operator, since node %d %s; see \"A journal is out of service\" in the runbook"
                    .formatted(journal.self().node(), journal.replica().applyFailure());
        }
        if (leading != null && leading.log().headroom() == Headroom.EXHAUSTED) {
            return "disk space, without which not even consumer groups can write; or for a disk that has stalled";
        }
        if (leading != null && leading.log().isStuck() && !journal.replicaSet().isShortOfCopies()) {
            return "nodes " + leading.leader().awaitedNodes() + " to flush or answer";
        }
        if (leading != null && journal.replicaSet().isShortOfCopies() && repair.isUnderWay()) {
            return "an intact copy of what is damaged on node " + journal.row().leader()
                    + "; if no other replica has one, see `quire journal accept-loss`";
        }
        String reason = journal.topology().waitingFor(journal.row());
        if (journal.row().hasLeader() || !journal.isOnACopy()) {
            return reason;
        }
        String doubt = ". Node " + journal.self().node() + "'s folder is a copy, which may lack the last writes";
        return journal.row().isUnverified()
                        || !journal.row().hasDiskOf(journal.self())
                        || !journal.topology().awaitedNodes(journal.row()).isEmpty()
                ? reason + doubt
                : reason + doubt + ". Put an original back, or see `quire journal accept-loss`. Only if the copies were"
                        + " made after the nodes had stopped, run `quire node trust-copies`";
    }
}
