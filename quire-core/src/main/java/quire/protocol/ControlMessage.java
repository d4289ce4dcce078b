package quire.protocol;

import java.util.List;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.ToController;
import quire.model.codec.Since;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;

/** Between a node and the controllers. */
public sealed interface ControlMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.CONTROL;
    }

    /** To every voter, from a node that isn't registered, hears no active controller or knows more than that does. */
    record Hello(
            long clusterId,
            Address address,
            String rack,
            NodeHistory history,
            int maxProducers,
            Build build,
            int clusterVersion)
            implements ControlMessage, ToController {
        public Hello(long clusterId, Address address, String rack, NodeHistory history) {
            this(clusterId, address, rack, history, 0, Build.THIS, 0);
        }
    }

    /** From a voter to a node: another process has said hello with its id. */
    record IdClaimed(Member claimant, Address address) implements ControlMessage {}

    /** The answer to {@link IdClaimed}, from a node that means to go on running. */
    record IdInUse(Member claimant, Address address) implements ControlMessage, ToController {}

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
     * @param loading whether its first metadata has arrived, and it is still decoding that or going through its replicas' partitions
     */
    record Pong(boolean stopping, long version, NodeReport report, Vitals vitals, boolean loading)
            implements ControlMessage, ToController {}

    /** Asks any voter for the metadata after a state. One whose history lacks that state stays silent. */
    record Pull(MetadataPosition after) implements ControlMessage, ToController {}

    /** The same from a node that has no metadata yet, with the digests of the catalog image on its disk. */
    record FirstPull(List<byte[]> digests) implements ControlMessage, ToController {}

    record AboutJournal(JournalRequest request) implements ControlMessage, ToController {}

    /**
     * @param floor the oldest request that the node is still waiting for
     * @param caller whom the node acts for, so that callers take turns
     * @param firstUnseenVersion changes from this version on may have been made after the client gave up; 0 if none can
     */
    record AdminRequest(long id, long floor, String caller, List<AdminCommand> commands, long firstUnseenVersion)
            implements ControlMessage, ToController {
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
     * @param relief always 0. Release 0.3.0 kept a slow node's step of relief here, and is thus told that there is none.
     */
    record Ping(long clusterId, long term, MetadataPosition metadata, int relief) implements ControlMessage {}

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
    record AdminReply(long id, long version, List<AdminResult> results) implements ControlMessage, PeerReply {}

    /** The sender uses a prefix that the cluster has claimed. It says so until the metadata does. */
    @Since(4)
    record BucketClaimed() implements ControlMessage, ToController {}

    /** Asks a leader to finish what it has begun and then resign in favour of another member. */
    record Yield(int journal, int epoch, int successor) implements ControlMessage {}

    /** From an active controller that misses several nodes, to another voter: which do you reach? */
    record Canvass() implements ControlMessage, ToController {}

    /** From that voter to every node. */
    record Roll() implements ControlMessage {}

    /** The answer to a {@link Roll}. */
    record Present() implements ControlMessage, ToController {}

    /** The answer to a {@link Canvass}. */
    record Reach(List<Member> present) implements ControlMessage, ToController {}

    /** From a controller that is accepting a loss, to a node that may know more, with the digests of its own catalog. */
    record Recall(List<byte[]> digests) implements ControlMessage {}

    /**
     * The answer to a {@link Recall}: the topics and tenants on the shelves that differ, as of that position at least.
     *
     * @param isWhole false if the node's image is lost, damaged or older, so that others may know more of the same versions
     */
    record Recollection(CatalogImage.Rows rows, MetadataPosition upTo, boolean isWhole)
            implements ControlMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** Lets a node find out whether it hears anybody, when it hears no controller, or a peer whose connection broke. */
    record Knock(boolean answer) implements ControlMessage {}

    /** From a node that is about to confirm a deletion, to each that leads a journal: how much metadata do you have? */
    record VersionQuery() implements ControlMessage {}

    /** The answer to a {@link VersionQuery}. */
    record VersionHeld(long version) implements ControlMessage {}

    /** From each node to the voters, so that it can tell whether its own clock runs fast. */
    record ClockQuery(long id) implements ControlMessage {}

    /** @param elapsedNanos from any origin, which stays the same throughout the sender's incarnation */
    record ClockReading(long id, long incarnation, long elapsedNanos) implements ControlMessage, PeerReply {}

    /** Tries a link with a frame too large for one packet. The answer is the same frame. */
    record LargeEcho(boolean answer, long sentNanos, byte[] padding) implements ControlMessage {
        @Override
        public Lane lane() {
            return Lane.PROBE;
        }
    }
}
