package quire.controller.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.codec.ByteWriter;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Lineage;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.protocol.ControlMessage;

/**
 * Keeps old metadata from deleting messages or letting anybody back in. Before an era begins, it asks the nodes that knew the
 * lost history for their catalogs, and commits the {@link SaferRows} that it finds there.
 *
 * <p>A node that was down or silent then is asked before it is registered, for as long as any journal is still to be verified. No
 * journal is, and so none deletes or serves anything, until its nodes are registered. After that, only one whose disk shows the lost
 * history is asked.
 */
public final class CatalogRescue {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRescue.class);
    private static final int ASK_TICKS = 2 * Ticks.PER_SECOND;
    private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;
    private static final int BYTES_PER_COMMIT = 1 << 20;

    private final ClusterState state;
    private final SaferRows safer;
    private final CatalogImage.Maker images;
    private final Network network;
    private final Set<Integer> asked = new TreeSet<>();
    private final Set<Integer> awaited = new TreeSet<>();
    private final Map<Integer, Member> answered = new TreeMap<>();
    private final List<ControlMessage.Recollection> answers = new ArrayList<>();
    private List<byte[]> digests = List.of();
    private int ticksWaited;
    private MetadataPosition recalled = MetadataPosition.NONE;

    public CatalogRescue(ClusterState state, Network network) {
        this.state = state;
        this.safer = new SaferRows(state);
        this.images = new CatalogImage.Maker(state.catalog());
        this.network = network;
    }

    /** Asks those that are yet to be asked. Returns whether all have answered, or have had their time. */
    public boolean hasHeard(List<NodeHello> witnesses) {
        for (NodeHello witness : witnesses) {
            if (asked.add(witness.member().node())) {
                ask(witness.member().node());
            }
        }
        return awaited.isEmpty();
    }

    /** If not, asks the node what it knows. */
    public boolean mayRegister(NodeHello hello) {
        Member member = hello.member();
        if (hello.hello().clusterId() == 0 || member.equals(answered.get(member.node())) || !mayKnowMore(hello)) {
            return true;
        }
        if (!awaited.contains(member.node())) {
            ask(member.node());
        }
        return false;
    }

    private boolean mayKnowMore(NodeHello hello) {
        MetadataPosition onDisk = hello.hello().history().onDisk();
        return state.topology().journals().stream().anyMatch(JournalRow::isUnverified)
                || (onDisk.era() < state.lineage().era().number() && !state.includes(onDisk));
    }

    private void ask(int node) {
        if (awaited.isEmpty()) {
            digests = images.image().digests();
            ticksWaited = 0;
        }
        awaited.add(node);
        network.send(node, new ControlMessage.Recall(digests));
    }

    public void tick() {
        if (awaited.isEmpty()) {
            return;
        }
        if (++ticksWaited >= PATIENCE_TICKS) {
            LOG.warn(
                    "Nodes {} haven't said what they knew of revoked logins and raised retention, and will be asked when they call",
                    awaited);
            awaited.clear();
        } else if (ticksWaited % ASK_TICKS == 0) {
            awaited.forEach(node -> network.send(node, new ControlMessage.Recall(digests)));
        }
    }

    /** Nothing listens at the node's address. */
    public void onGone(int node) {
        awaited.remove(node);
    }

    public void onRecollection(Member from, ControlMessage.Recollection answer) {
        if (awaited.remove(from.node())) {
            answered.put(from.node(), from);
            answers.add(answer);
        }
    }

    /** Only between commits, or rows would be amended as they were before the one in flight. */
    public void takeAnswers(boolean isEraDue) {
        answers.forEach(answer -> takeFrom(answer, isEraDue));
        answers.clear();
    }

    private void takeFrom(ControlMessage.Recollection answer, boolean isEraDue) {
        boolean isOfTheLostHistory = !state.includes(answer.upTo());
        // An operator may have changed these rows again since the era began, so no version is taken from twice.
        Lineage.Era era = state.lineage().era();
        MetadataPosition known = recalled.isAfter(era.recalled()) ? recalled : era.recalled();
        // A node that was away through an earlier loss too knows a history that the others' versions don't cover.
        boolean isNews = isOfTheLostHistory
                && answer.upTo().era() < era.number()
                && (answer.upTo().isAfter(known) || answer.upTo().era() < known.era());
        if (isEraDue || isNews) {
            if (isOfTheLostHistory && answer.isWhole() && answer.upTo().isAfter(recalled)) {
                recalled = answer.upTo();
            }
            safer.takeFrom(answer.rows(), answer.upTo(), isEraDue && isOfTheLostHistory);
        }
    }

    public MetadataPosition recalled() {
        return recalled;
    }

    /** Whether the next {@link #amend} leaves nothing over. */
    public boolean fitsOneCommit() {
        List<Change> left = safer.left();
        return firstPartOf(left).size() == left.size();
    }

    /** Adds as much as fits of what isn't committed yet. */
    public void amend(PendingCommit pending) {
        firstPartOf(safer.left()).forEach(pending::add);
    }

    /** The same once the era has begun. Returns whether there was anything, since nothing else may be decided until then. */
    public boolean amendLate(PendingCommit pending) {
        asked.clear();
        safer.forgetLatestOwners();
        boolean isRecorded = !recalled.isAfter(state.lineage().era().recalled());
        // This also lets go of the rows that are committed, or a later answer would put them back over newer ones.
        if (safer.left().isEmpty() && isRecorded) {
            recalled = MetadataPosition.NONE;
            return false;
        }
        if (!isRecorded && fitsOneCommit()) {
            pending.add(new Change.Recalled(recalled));
        }
        amend(pending);
        return true;
    }

    private static List<Change> firstPartOf(List<Change> changes) {
        ByteWriter sizer = new ByteWriter();
        int count = 0;
        while (count < changes.size() && sizer.size() < BYTES_PER_COMMIT) {
            Change.write(changes.get(count++), sizer);
        }
        return changes.subList(0, count);
    }
}
