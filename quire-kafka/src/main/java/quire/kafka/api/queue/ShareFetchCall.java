package quire.kafka.api.queue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueResult;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.cluster.TopicIds;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.LongPollTimers;
import quire.kafka.net.Loop;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.spi.LeadershipWait;

/**
 * One ShareFetch request.
 *
 * <ol>
 *   <li>Its acknowledgements go to the engine, and then its claim for messages, which may wait there.
 *   <li>The offsets that the engine has locked are read. What doesn't fit, or holds no message, is reported back.
 *   <li>The reply leaves once the acknowledgements have committed, and this node is shown to have led when it locked.
 * </ol>
 */
final class ShareFetchCall {
    private static final int MAX_WAIT_MILLIS = 300_000;

    /** Clients ask again at once, so a reply that gives them nothing new to try waits this long. */
    private static final int BACKOFF_MILLIS = 100;

    /** A fetch claims again if its partition was moving, or if all that it got was empty offsets. */
    private static final int MAX_CLAIMS = 8;

    private final ShareSessions sessions;
    private final ShareSession session;
    private final PartitionLocator view;
    private final InFlightRequest call;
    private final Loop loop;
    private final ShareReplies replies;
    private final SentAcknowledgements acknowledgements;
    private final boolean hasNewPartitions;
    private final boolean isFinal;
    private final int maxMessages;
    private final int maxBytes;
    private final int maxWaitMillis;
    private final LongPollTimers.Alarm deadline = new LongPollTimers.Alarm(this::stopWaiting);
    private final Map<PartitionRef, Errors> refused = new LinkedHashMap<>(0);
    private CompletableFuture<Void> acknowledged = WatchedFuture.completedFuture(null);
    private Runnable onEnd = () -> {};
    private @Nullable Claim claim;
    private boolean mayWait;
    private int claims;

    ShareFetchCall(
            ShareSessions sessions,
            ShareSession session,
            PartitionLocator view,
            InFlightRequest call,
            ShareFetchRequestData request,
            SentAcknowledgements acknowledgements,
            boolean hasNewPartitions) {
        this.sessions = sessions;
        this.session = session;
        this.view = view;
        this.call = call;
        this.loop = call.loop();
        this.replies = new ShareReplies(view, session);
        this.acknowledgements = acknowledgements;
        this.hasNewPartitions = hasNewPartitions;
        this.isFinal = request.shareSessionEpoch() == ShareRequestMetadata.FINAL_EPOCH;
        // In either acquire mode. Kafka's default one locks whole batches, however few messages were asked for.
        this.maxMessages = isFinal || request.maxBytes() <= 0 ? 0 : request.maxRecords();
        this.maxBytes = request.maxBytes();
        this.maxWaitMillis = Math.min(request.maxWaitMs(), MAX_WAIT_MILLIS);
        this.mayWait = maxWaitMillis > 0;
    }

    void start(Runnable whenEnded) {
        onEnd = whenEnded;
        call.allowance().chargeItems(session.partitions().size());
        if (mayWait) {
            loop.timers().set(deadline, maxWaitMillis);
        }
        then(Whereabouts.of(session.partitions(), hasNewPartitions, view, loop), whereabouts -> {
            acknowledged = acknowledgements.submit(sessions.desk, session.worker, whereabouts);
            call.releaseRequest();
            if (maxMessages > 0 && !call.allowance().wasLetPastADebt()) {
                claim(whereabouts);
            } else {
                then(acknowledged, _ -> reply(List.of()));
            }
        });
    }

    void stopWaiting() {
        mayWait = false;
        if (claim != null && claim.mayWait()) {
            claim.withdraw();
        }
    }

    private void claim(Whereabouts whereabouts) {
        refused.clear();
        List<Long> partitionIds = new ArrayList<>(session.partitions().size());
        for (PartitionRef partition : session.partitions()) {
            Location location = whereabouts.locate(partition);
            if (location instanceof Location.Here here) {
                partitionIds.add(here.route().partitionId());
            } else {
                refused.put(partition, location.error());
            }
        }
        boolean isInDebt = call.allowance().fetchHoldMillis() > 0;
        if (partitionIds.isEmpty() || (isInDebt && !(mayWait && refused.isEmpty()))) {
            replyWithoutMessages(false);
            return;
        }
        if (isInDebt) {
            claimAfterDebt();
            return;
        }
        call.noteServed();
        claims++;
        var next = new Claim(
                session.intern(partitionIds),
                maxMessages,
                mayWait && refused.isEmpty(),
                view.broker().barrier().moment());
        if (claims > 1) {
            next.markAsRepeat();
        }
        claim = next;
        then(next.grant(), this::read);
        sessions.desk.claim(session.worker, next);
    }

    /** For no longer than it would wait for messages, since its worker can acknowledge nothing here meanwhile. */
    private void claimAfterDebt() {
        int holdMillis = mayWait ? call.allowance().fetchHoldMillis() : 0;
        if (holdMillis > 0) {
            var _ = loop.after(Math.min(holdMillis, BACKOFF_MILLIS), call.guarded(this::claimAfterDebt));
        } else {
            then(Whereabouts.of(session.partitions(), false, view, loop), this::claim);
        }
    }

    private void read(Claim.Grant grant) {
        grant.refusals().forEach((partitionId, result) -> refuse(partitionId, SentAcknowledgements.errorFor(result)));
        if (grant.loans().isEmpty()) {
            claimAgainIf(
                    grant.refusals().containsValue(QueueResult.NOT_LEADER) && claims == 1,
                    !grant.refusals().isEmpty());
            return;
        }
        var reader = new LoanReader(call, maxBytes);
        List<LoanRecords> loans = new ArrayList<>(grant.loans().size());
        for (Claim.Loan loan : grant.loans()) {
            if (nameOf(loan.route().partitionId()) instanceof PartitionRef partition
                    && locate(partition, loan) instanceof Location.Here here) {
                loans.add(new LoanRecords(partition, here, loan));
            } else {
                sessions.desk.amend(session.worker, loan, List.of(), 0);
            }
        }
        then(reader.readAll(loans), _ -> {
            for (LoanRecords records : loans) {
                records.amend(sessions.desk, session.worker);
                if (records.hasFailed && records.isEmpty()) {
                    refused.put(records.partition, Errors.KAFKA_STORAGE_ERROR);
                }
            }
            if (loans.stream().allMatch(LoanRecords::isEmpty)) {
                loans.forEach(LoanRecords::release);
                reader.close();
                claimAgainIf(!reader.wasHeldBack(), reader.wasHeldBack());
            } else {
                // Their commit is usually all the proof that is needed.
                then(acknowledged, _ -> confirm(loans, grant.moment(), reader));
            }
        });
    }

    private void claimAgainIf(boolean isWorthIt, boolean needsBackoff) {
        if (isWorthIt && claims < MAX_CLAIMS && !call.isAbandoned()) {
            then(Whereabouts.of(session.partitions(), false, view, loop), this::claim);
        } else {
            replyWithoutMessages(needsBackoff);
        }
    }

    private void confirm(List<LoanRecords> loans, long moment, LoanReader reader) {
        LeadershipWait wait = view.broker().barrier().leadershipSince(moment, loop);
        loans.forEach(records -> wait.require(records.here.route().journal(), records.here.journal()));
        then(wait.await(), _ -> {
            List<LoanRecords> delivered =
                    loans.stream().filter(records -> trySend(records, wait)).toList();
            reader.close();
            reply(delivered);
        });
    }

    private boolean trySend(LoanRecords records, LeadershipWait wait) {
        boolean isLedHere = !wait.isInDoubt(records.here.route().journal(), records.here.journal())
                && locate(records.partition, records.loan) != null;
        if (isLedHere
                && !records.isEmpty()
                && !call.isAbandoned()
                && !view.caller().isRevoked()
                && view.caller().mayOnGroup(AclOperation.READ, session.group)
                && records.loan.lease().trySend()) {
            call.allowance().billRead(records.here.topic(), records.sizeBytes());
            call.allowance().expectAcknowledgements();
            return true;
        }
        records.release();
        sessions.desk.amend(session.worker, records.loan, List.of(), 0);
        if (!isLedHere) {
            refused.put(records.partition, Errors.NOT_LEADER_OR_FOLLOWER);
        }
        return false;
    }

    /** Null unless the caller may still read the partition here, under the leadership that made the loan. */
    private Location.@Nullable Here locate(PartitionRef partition, Claim.Loan loan) {
        return view.locate(partition, PartitionLocator.NO_EPOCH) instanceof Location.Here here
                        && here.route().equals(loan.route())
                        && here.journal().epoch() == loan.epoch()
                ? here
                : null;
    }

    private @Nullable PartitionRef nameOf(long partitionId) {
        return view.catalog().topicOfPartition(partitionId) instanceof Topic topic
                ? new PartitionRef("", TopicIds.of(topic), topic.indexOf(partitionId))
                : null;
    }

    private void refuse(long partitionId, Errors error) {
        if (nameOf(partitionId) instanceof PartitionRef partition) {
            refused.put(partition, error);
        }
    }

    private void replyWithoutMessages(boolean needsBackoff) {
        Runnable answer = () -> then(acknowledged, _ -> reply(List.of()));
        // A client that comes back with the same partition has ignored the hint, which may be older than what it knows.
        boolean hasNews = !session.wasRefused() && namesAnotherLeader();
        if (mayWait && (needsBackoff || !refused.isEmpty()) && !hasNews) {
            var _ = loop.after(Math.min(BACKOFF_MILLIS, maxWaitMillis), answer);
        } else {
            answer.run();
        }
    }

    private boolean namesAnotherLeader() {
        return refused.entrySet().stream()
                .anyMatch(each -> view.hint(each.getKey(), each.getValue()) instanceof PartitionLocator.LeaderHint hint
                        && hint.node().id() != view.broker().nodeId());
    }

    private void reply(List<LoanRecords> delivered) {
        deadline.cancel();
        onEnd.run();
        session.noteReply(!refused.isEmpty());
        if (isFinal) {
            sessions.close(session);
        }
        call.reply(replies.toFetch(acknowledgements.results(), refused, delivered));
        if (!refused.isEmpty() && refused.keySet().stream().anyMatch(view::hasStoodDownFrom)) {
            call.sendClientAway();
        }
    }

    private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
        if (step.isDone()) {
            next.accept(step.join());
        } else {
            call.giveUpIfFails(step.thenAcceptAsync(next, loop));
        }
    }
}
