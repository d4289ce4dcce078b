package quire.protocol;

import java.util.List;
import quire.model.Address;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.Bookmark;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.CatalogImage;
import quire.model.JournalRequest;
import quire.model.MalformedException;
import quire.model.Member;
import quire.model.Message;

/** Between a node and the controllers. */
public sealed interface ControlMessage extends Message {
    int FIRST_TAG = 32;

    @Override
    default Lane lane() {
        return Lane.CONTROL;
    }

    /** Sent by a node, to be handled by the controller on the receiving node. */
    sealed interface ToController extends ControlMessage {}

    /** To every voter, from a node that isn't registered, hears no active controller or knows more than that does. */
    record Hello(long clusterId, Address address, String rack, NodeHistory history) implements ToController {}

    /** From a voter to a node: another process has said hello with its id. */
    record IdClaimed(Member claimant, Address address) implements ControlMessage {}

    /** The answer to {@link IdClaimed}, from a node that means to go on running. */
    record IdInUse(Member claimant, Address address) implements ToController {}

    /**
     * Why a {@link Hello} gets nowhere, in words for the operator.
     *
     * @param fatal whether the process must end, since waiting won't help
     */
    record Rejection(Member of, boolean fatal, String reason) implements ControlMessage {}

    /**
     * The answer to a {@link Ping}.
     *
     * @param version of the node's metadata
     */
    record Pong(boolean stopping, long version, NodeReport report) implements ToController {}

    /** Asks any voter for the metadata after a state. One whose history lacks that state stays silent. */
    record Pull(Bookmark after) implements ToController {}

    /** The same from a node that has no metadata yet, with the digests of the catalog image on its disk. */
    record FirstPull(List<byte[]> digests) implements ToController {}

    record AboutJournal(JournalRequest request) implements ToController {}

    /**
     * @param floor the oldest request that the node is still waiting for
     * @param caller whom the node acts for, so that callers take turns
     */
    record AdminRequest(long id, long floor, String caller, List<AdminCommand> commands) implements ToController {
        public boolean isOnlySync() {
            return commands.stream().allMatch(AdminCommand.Sync.class::isInstance);
        }
    }

    /**
     * A voter's answer to a {@link Hello}: how much metadata it has to give.
     *
     * @param registered whether that names the incarnation that asked
     */
    record Offer(long clusterId, long version, boolean registered) implements ControlMessage {}

    /**
     * From the active controller. Liveness takes a round trip, so that a one-way cut counts as a cut.
     *
     * @param relief how far this node has been relieved of its share
     */
    record Ping(long clusterId, long term, Bookmark metadata, int relief) implements ControlMessage {
        public static final int RELIEF_UNKNOWN = -1;
    }

    /** One commit, as it happens. */
    record Commit(byte[] changeSet) implements ControlMessage {}

    /** The answer to a {@link Pull}: the missing commits, or else a snapshot. */
    record Backlog(byte[] snapshot, List<byte[]> changeSets) implements ControlMessage {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** The answer to a {@link FirstPull}. */
    record Outset(byte[] outline, CatalogImage.Difference rows) implements ControlMessage {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /**
     * Valid for the asking node once its metadata has reached the version.
     *
     * @param results of the request's first commands. The others have not been carried out, and never will be under this id.
     */
    record AdminReply(long id, long version, List<AdminResult> results) implements ControlMessage {}

    /** Asks a leader to finish what it has begun and then resign in favour of another member. */
    record Yield(int journal, int epoch, int successor) implements ControlMessage {}

    /** Lets a node find out whether it hears anybody, when it hears no controller, or a peer whose connection broke. */
    record Knock(boolean answer) implements ControlMessage {}

    @Override
    default void write(ByteWriter out) {
        switch (this) {
            case Hello m -> {
                m.address().write(out.int8(FIRST_TAG).int64(m.clusterId()).string(m.rack()));
                m.history().write(out);
            }
            case IdClaimed m -> {
                m.claimant().write(out.int8(FIRST_TAG + 20));
                m.address().write(out);
            }
            case IdInUse m -> {
                m.claimant().write(out.int8(FIRST_TAG + 21));
                m.address().write(out);
            }
            case Rejection m -> {
                m.of().write(out.int8(FIRST_TAG + 22));
                out.bool(m.fatal()).string(m.reason());
            }
            case Pong m ->
                m.report().write(out.int8(FIRST_TAG + 1).bool(m.stopping()).int64(m.version()));
            case Pull m -> m.after().write(out.int8(FIRST_TAG + 2));
            case AboutJournal m -> JournalRequest.write(m.request(), out.int8(FIRST_TAG + 3));
            case AdminRequest m ->
                out.int8(FIRST_TAG + 4)
                        .int64(m.id())
                        .int64(m.floor())
                        .string(m.caller())
                        .list(m.commands(), AdminCommand::write);
            case Offer m ->
                out.int8(FIRST_TAG + 5).int64(m.clusterId()).int64(m.version()).bool(m.registered());
            case Ping m ->
                m.metadata()
                        .write(out.int8(FIRST_TAG + 6).int64(m.clusterId()).int64(m.term()))
                        .int32(m.relief());
            case Commit m -> out.int8(FIRST_TAG + 7).bytes(m.changeSet());
            case Backlog m ->
                out.int8(FIRST_TAG + 8).bytes(m.snapshot()).list(m.changeSets(), (set, o) -> o.bytes(set));
            case AdminReply m ->
                out.int8(FIRST_TAG + 9).int64(m.id()).int64(m.version()).list(m.results(), AdminResult::write);
            case Yield m ->
                out.int8(FIRST_TAG + 10).int32(m.journal()).int32(m.epoch()).int32(m.successor());
            case Knock m -> out.int8(FIRST_TAG + 11).bool(m.answer());
            case FirstPull m -> out.int8(FIRST_TAG + 12).list(m.digests(), (digest, o) -> o.bytes(digest));
            case Outset m -> m.rows().write(out.int8(FIRST_TAG + 13).bytes(m.outline()));
        }
    }

    static ControlMessage read(int tag, ByteReader in) {
        return switch (tag - FIRST_TAG) {
            case 0 -> readHello(in);
            case 1 -> new Pong(in.bool(), in.int64(), NodeReport.read(in));
            case 2 -> new Pull(Bookmark.read(in));
            case 3 -> new AboutJournal(JournalRequest.read(in));
            case 4 -> new AdminRequest(in.int64(), in.int64(), in.string(), in.list(AdminCommand::read));
            case 5 -> new Offer(in.int64(), in.int64(), in.bool());
            case 6 -> new Ping(in.int64(), in.int64(), Bookmark.read(in), in.int32());
            case 7 -> new Commit(in.bytes());
            case 8 -> new Backlog(in.bytes(), in.list(ByteReader::bytes));
            case 9 -> new AdminReply(in.int64(), in.int64(), in.list(AdminResult::read));
            case 10 -> new Yield(in.int32(), in.int32(), in.int32());
            case 11 -> new Knock(in.bool());
            case 12 -> new FirstPull(in.list(ByteReader::bytes));
            case 13 -> new Outset(in.bytes(), CatalogImage.Difference.read(in));
            case 20 -> new IdClaimed(Member.read(in), Address.read(in));
            case 21 -> new IdInUse(Member.read(in), Address.read(in));
            case 22 -> new Rejection(Member.read(in), in.bool(), in.string());
            default -> throw new MalformedException("unknown kind of control message " + tag);
        };
    }

    private static Hello readHello(ByteReader in) {
        long clusterId = in.int64();
        String rack = in.string();
        return new Hello(clusterId, Address.read(in), rack, NodeHistory.read(in));
    }
}
