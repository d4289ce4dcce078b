package quire.feature.queues;

import java.util.List;
import quire.model.JournalMessage;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.ByteReader;
import quire.model.codec.Since;
import quire.model.entry.BatchBytes;
import quire.spi.MessageFamily;

/** Between a queue's leader and its group's coordinator, the leader of its dead-letter topic, or its workers' other nodes. */
public sealed interface QueueMessage extends Message {
    @Override
    default Message.Lane lane() {
        return Message.Lane.BULK;
    }

    @Override
    default boolean mayDetour() {
        return true;
    }

    /** @param ticket see {@link quire.feature.queues.state.QueueEntry} */
    record OrderQueues(int journal, long id, String group, long ticket, List<QueueOrder> orders)
            implements QueueMessage, JournalMessage {}

    record QueuesOrdered(long id, List<QueueStatus> statuses) implements QueueMessage, PeerReply {}

    /** @param isOverdue see {@link OverdueLetters} */
    record AppendLetters(
            long id,
            long partitionId,
            BatchBytes batch,
            @Since(2) boolean isOverdue) implements QueueMessage {}

    /**
     * @param refusal in words; empty once the batch has committed
     * @param endsConsignment whether the refusal shows that the batch isn't stored, or that its number is of no more use
     */
    record LettersAppended(
            long id,
            boolean isCommitted,
            String refusal,
            @Since(4) boolean endsConsignment) implements QueueMessage, PeerReply {}

    /** Lend this worker nothing for a few seconds. See {@link WorkerIsolation}. */
    @Since(2)
    record HoldWorker(long id, String worker) implements QueueMessage {}

    /** @param isIdle whether it holds no lock there, and will get none */
    @Since(2)
    record WorkerHeld(long id, boolean isIdle) implements QueueMessage, PeerReply {}

    @Since(2)
    record ReleaseWorker(String worker) implements QueueMessage {}

    /** To the journal of a topic's first partition: which groups does this added partition belong to from its beginning? */
    @Since(2)
    record ListGroups(int journal, long id, long partitionId) implements QueueMessage, JournalMessage {}

    /** Which groups have a queue or an enrolment in any of these partitions? Only a leader that serves them all answers. Nothing stores it, so any build that knows it is asked. */
    @Since(ListQueues.FIRST_VERSION)
    record ListQueues(int journal, long id, List<Long> partitionIds) implements QueueMessage, JournalMessage {
        static final int FIRST_VERSION = 3;
    }

    /** @param abandoned those of them that have long had no worker */
    @Since(2)
    record GroupsListed(long id, List<String> groups, List<String> abandoned) implements QueueMessage, PeerReply {}

    MessageFamily<QueueMessage> FAMILY = new MessageFamily<>(QueueMessage.class, 208, 223)
            .add(
                    208,
                    OrderQueues.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .string(m.group())
                            .int64(m.ticket())
                            .structs(m.orders(), QueueOrder::write),
                    in -> new OrderQueues(
                            in.int32(), in.int64(), in.string(), in.int64(), in.structs(QueueOrder::read)))
            .add(
                    209,
                    QueuesOrdered.class,
                    (m, out) -> out.int64(m.id()).structs(m.statuses(), QueueStatus::write),
                    in -> new QueuesOrdered(in.int64(), in.structs(QueueStatus::read)))
            .add(
                    210,
                    AppendLetters.class,
                    (m, out) -> {
                        m.batch().write(out.int64(m.id()).int64(m.partitionId()));
                        out.bool(m.isOverdue());
                    },
                    in -> new AppendLetters(in.int64(), in.int64(), BatchBytes.read(in), in.bool()))
            .add(
                    211,
                    LettersAppended.class,
                    (m, out) -> out.int64(m.id())
                            .bool(m.isCommitted())
                            .string(m.refusal())
                            .bool(m.endsConsignment()),
                    in -> new LettersAppended(in.int64(), in.bool(), in.string(), in.bool()))
            .add(
                    212,
                    HoldWorker.class,
                    (m, out) -> out.int64(m.id()).string(m.worker()),
                    in -> new HoldWorker(in.int64(), in.string()))
            .add(
                    213,
                    WorkerHeld.class,
                    (m, out) -> out.int64(m.id()).bool(m.isIdle()),
                    in -> new WorkerHeld(in.int64(), in.bool()))
            .add(214, ReleaseWorker.class, (m, out) -> out.string(m.worker()), in -> new ReleaseWorker(in.string()))
            .add(
                    215,
                    ListGroups.class,
                    (m, out) -> out.int32(m.journal()).int64(m.id()).int64(m.partitionId()),
                    in -> new ListGroups(in.int32(), in.int64(), in.int64()))
            .add(
                    223,
                    ListQueues.class,
                    (m, out) ->
                            out.int32(m.journal()).int64(m.id()).list(m.partitionIds(), (id, each) -> each.int64(id)),
                    in -> new ListQueues(in.int32(), in.int64(), in.list(ByteReader::int64)))
            .add(
                    216,
                    GroupsListed.class,
                    (m, out) -> out.int64(m.id())
                            .list(m.groups(), (group, each) -> each.string(group))
                            .list(m.abandoned(), (group, each) -> each.string(group)),
                    in -> new GroupsListed(in.int64(), in.list(ByteReader::string), in.list(ByteReader::string)));
}
