package quire.broker.read;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.broker.replica.LocalJournal;
import quire.feature.transactions.partition.JournalTransactions;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.protocol.FollowerReadMessage.AskReadPoint;
import quire.protocol.FollowerReadMessage.ReadPoint;
import quire.spi.NodeContext;
import quire.spi.PeerCalls.Patience;
import quire.spi.SharedQuestion;

/**
 * A journal as consumers read it while this node is an in-sync follower in one epoch. All that it shows is committed, but it may
 * lag, or have been dropped unawares. So {@link #confirm} asks the leader how far the journal has got, and waits until this node is
 * there too. Only what is read <em>after</em> that is current. The methods that it adds belong to the engine thread.
 */
public final class FollowerView extends CommittedView {
    private static final int PATIENCE_MILLIS = 1000;

    /** A proof is then forgotten, so that fetches which are parked ask again, and leave a follower that has been cut off. */
    private static final int PROOF_TICKS = Ticks.PER_SECOND;

    private static final long UNPROVEN = Long.MIN_VALUE;

    private static final class Question {
        final long moment;
        final CompletableFuture<Boolean> answer = new WatchedFuture<>();
        int ticksLeft = Ticks.ofMillis(PATIENCE_MILLIS);

        @Nullable
        ReadPoint point;

        Question(long moment) {
            this.moment = moment;
        }
    }

    private final LocalJournal journal;
    private final NodeContext node;
    private final JournalRow row;
    private final Runnable wakeReaders;
    private final SharedQuestion leader;
    private @Nullable Question open;
    private int proofTicksLeft;
    private volatile long provenMoment = UNPROVEN;
    private volatile boolean ended;

    public FollowerView(LocalJournal journal, PartitionReads reads, NodeContext node, Runnable wakeReaders) {
        super(journal.parts().get(JournalTransactions.class), journal.replica(), reads);
        this.journal = journal;
        this.node = node;
        this.row = journal.row();
        this.wakeReaders = wakeReaders;
        this.leader = SharedQuestion.oneAtATime(node.engine(), this::askLeader);
    }

    @Override
    public int epoch() {
        return row.epoch();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return leader.ask();
    }

    @Override
    public boolean hasLedSince(long moment) {
        return provenMoment > moment && isStillFollowing();
    }

    /** Any thread may ask. The metadata changes before the replica is dropped for it. */
    public boolean isStillFollowing() {
        var journals = node.cluster().topology().journals();
        return !ended
                && row.id() < journals.size()
                && journals.get(row.id()).epoch() == row.epoch()
                && journals.get(row.id()).inSync().contains(journal.self());
    }

    public boolean hasReaders() {
        return proofTicksLeft > 0;
    }

    private CompletableFuture<Boolean> askLeader() {
        if (ended) {
            return WatchedFuture.completedFuture(false);
        }
        var question = new Question(node.barrier().nextMoment());
        open = question;
        node.calls()
                .ask(
                        row::leader,
                        id -> new AskReadPoint(id, row.id(), row.epoch()),
                        ReadPoint.class,
                        Patience.once(PATIENCE_MILLIS))
                .thenAccept(reply -> {
                    question.point = reply.orElse(null);
                    answerIfReached();
                });
        return question.answer;
    }

    /** For whenever the replica or the metadata has advanced. */
    public void answerIfReached() {
        if (open instanceof Question question && question.point instanceof ReadPoint point) {
            if (!point.isConfirmed() || !isStillFollowing()) {
                answer(false);
            } else if (journal.replica().state().position() >= point.committedEnd()
                    && node.cluster().version() >= point.metadataVersion()) {
                provenMoment = question.moment;
                proofTicksLeft = PROOF_TICKS;
                answer(true);
            }
        }
    }

    private void answer(boolean isCurrent) {
        if (open instanceof Question question) {
            open = null;
            question.answer.complete(isCurrent);
        }
    }

    public void tick() {
        if (open != null && --open.ticksLeft == 0) {
            answer(false);
        }
        if (proofTicksLeft > 0 && --proofTicksLeft == 0) {
            provenMoment = UNPROVEN;
            wakeReaders.run();
        }
    }

    public void end() {
        ended = true;
        answer(false);
        if (hasReaders()) {
            wakeReaders.run();
        }
    }
}
