package quire.controller.recovery;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.commit.Quorum;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.Address;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Lineage;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.PieceAudit;
import quire.protocol.ControlMessage;
import quire.protocol.NodeHistory;

/**
 * Keeps one active controller from building on metadata that has gone back. It checks what each node knows against the
 * state, halts if any knows more, and begins a new era once an operator has accepted the loss.
 */
public final class HistoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

    private final ClusterState state;
    private final IdFloors floors;
    private final long term;
    private final long tenureId;
    private final Map<Integer, NodeHello> heard = new TreeMap<>();

    /** The nodes that know more than the state. Stopping one doesn't unsay that, but starting it with another disk does. */
    private final Set<Integer> witnesses = new TreeSet<>();

    private String haltedFor = "";
    private int eraGivenUp = -1;

    public HistoryGuard(ClusterState state, IdFloors floors, long term) {
        this.state = state;
        this.floors = floors;
        this.term = term;
        this.tenureId = floors.tenureId();
    }

    public void hear(NodeHello hello) {
        heard.put(hello.member().node(), hello);
        witnesses.add(hello.member().node());
        review();
    }

    /** Whether the node runs on metadata whose loss has been accepted. It can't be told of the changes since. */
    public boolean isStranded(NodeHello hello) {
        var inMemory = hello.hello().history().inMemory();
        return inMemory.era() < era() && !state.includes(inMemory);
    }

    /** The hellos that tell of more than the state has. That proves nothing yet: the controller may have been deposed. */
    public List<NodeHello> objections() {
        review();
        return witnesses.stream().map(heard::get).toList();
    }

    private void review() {
        witnesses.removeIf(node -> heard.get(node) instanceof NodeHello hello
                && hello.hello().history().unknownTo(state).isEmpty());
        if (witnesses.isEmpty()) {
            haltedFor = "";
        }
    }

    /** The state has been shown to be the quorum's latest since these hellos came. */
    public void confirmed(List<NodeHello> objections) {
        for (NodeHello hello : objections) {
            hello.hello()
                    .history()
                    .unknownTo(state)
                    .ifPresent(evidence -> halt(hello.member().node(), evidence));
        }
    }

    private void halt(int witness, String evidence) {
        if (haltedFor.isEmpty()) {
            haltedFor = "the controllers' metadata has gone back: node " + witness + " " + evidence
                    + ". Give the controllers their latest disks, or else " + Quorum.ASK_OPERATOR;
            LOG.error("The controller decides nothing, because {}", haltedFor);
        }
    }

    /** Empty unless the controller waits for an operator. */
    public String haltedFor() {
        return haltedFor;
    }

    public void acceptLoss() {
        if (!haltedFor.isEmpty()) {
            eraGivenUp = era();
        }
    }

    /** Whether loss has been accepted, here or in the quorum, and no commit says so yet. */
    public boolean isEraDue() {
        return eraGivenUp == era() || hasQuorumAcceptedLoss();
    }

    private boolean hasQuorumAcceptedLoss() {
        return term / Quorum.TERMS_PER_LOSS > state.lineage().era().term() / Quorum.TERMS_PER_LOSS;
    }

    /**
     * Whether loss was accepted at a controller, and the quorum's terms have yet to jump. Until they have, an absent voter's
     * lost history could win an election, and undo all that was decided since.
     */
    public boolean awaitsLaterTerm() {
        return term < state.lineage().era().term();
    }

    public boolean hasBegunTenure() {
        return state.lineage().latest().id() == tenureId;
    }

    /** Every tenure leaves room for a history that may have been lost unnoticed, but for the one that founds the cluster. */
    public Change beginTenure() {
        long nextTopicNumber = histories()
                .mapToLong(history -> history.highestTopicNumber() + 1)
                .reduce(state.catalog().nextTopicNumber(), Math::max);
        return state.clusterId() == 0 && !isEraDue()
                ? new Change.BeginTenure(tenureId, nextTopicNumber, state.nextProducerId())
                : new Change.BeginTenure(
                        tenureId,
                        floors.topicNumberAbove(nextTopicNumber),
                        floors.producerIdAbove(state.nextProducerId()));
    }

    /** Who runs, leads and is in sync is out of date, so every node registers again and every journal compares its logs. */
    public void beginEra(PendingCommit pending, MetadataPosition recalled) {
        int era = floors.eraAbove(IntStream.concat(
                        pending.journals().stream().mapToInt(JournalRow::epoch),
                        histories().mapToInt(NodeHistory::highestEpoch))
                .reduce(era(), Math::max));
        List<Integer> forked = pending.journals().stream()
                .filter(this::hasGoneOn)
                .map(JournalRow::id)
                .toList();
        LOG.warn(
                "Going on from version {} of the metadata, since an operator has accepted the loss of the rest. Epochs"
                        + " continue from {}.",
                state.version(),
                era);
        pending.add(beginTenure());
        long firstTerm = hasQuorumAcceptedLoss() ? term : floors.termAbove(term);
        pending.add(new Change.BeginEra(new Lineage.Era(era, firstTerm, forked, recalled, era())));
        pending.add(new Change.PutAudit(new PieceAudit(state.version() + 1, true)));
        recordLoss(AcceptedLosses.METADATA, pending);
        for (JournalRow row : pending.journals()) {
            // Whoever is left out of a forked journal's set copies it afresh.
            pending.put((forked.contains(row.id()) ? row.withInSync(survivors(row)) : row).unverified(era));
        }
        for (NodeInfo node : pending.nodes()) {
            pending.put(awaited(node.member(), node.address(), node.rack(), node.duty()));
        }
        keepHeardLogs(era(), era, pending);
    }

    /** Has the partitions that it affects jump above every offset that was given out. */
    public void recordLoss(int journal, PendingCommit pending) {
        pending.add(new Change.RecordLoss(
                journal,
                state.catalog().nextTopicNumber(),
                floors.offsetAbove(state.acceptedLosses().offsetFloor())));
    }

    /** It forgets the disk too: a node that old metadata calls lost may have returned in the history that is gone. */
    private static NodeInfo awaited(Member member, Address address, String rack, NodeInfo.Duty duty) {
        return new NodeInfo(Member.placeholder(member.node()), address, rack, NodeInfo.Liveness.FENCED, duty);
    }

    /** The journals that would be forked if the loss were accepted now, each with the nodes that would keep their logs. */
    public Map<Integer, List<Integer>> forks() {
        return haltedFor.isEmpty()
                ? Map.of()
                : state.topology().journals().stream()
                        .filter(this::hasGoneOn)
                        .collect(Collectors.toUnmodifiableMap(
                                JournalRow::id,
                                row -> survivors(row).stream().map(Member::node).toList()));
    }

    /** The nodes that have called, which the state may not list. */
    public Map<Integer, Address> callers() {
        return heard.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, caller -> caller.getValue().hello().address()));
    }

    /** Its epochs may then have been used in both histories, so the witnesses' logs can't be compared with the others. */
    private boolean hasGoneOn(JournalRow row) {
        return !witnesses.isEmpty() && row.hasLeader() && survivors(row).size() >= JournalRow.MIN_COPIES;
    }

    private List<Member> survivors(JournalRow row) {
        return row.inSync().stream().filter(this::runsOnThisHistory).toList();
    }

    private boolean runsOnThisHistory(Member member) {
        return !witnesses.contains(member.node())
                && heard.get(member.node()) instanceof NodeHello hello
                && hello.member().equals(member);
    }

    /**
     * Replicas may have moved in the lost history, and a node drops the logs that the table doesn't give it. Nodes that
     * aren't registered count too: one that has been told to start again may hold the only current log.
     */
    public void keepHeardLogs(PendingCommit pending) {
        keepHeardLogs(state.lineage().era().previous(), era(), pending);
    }

    /** While a journal is unverified, nothing is served and the audit repairs nothing, so any log may still take its place. */
    private void keepHeardLogs(int keptEra, int newEra, PendingCommit pending) {
        if (pending.topology().journals().stream().noneMatch(JournalRow::isUnverified)) {
            return;
        }
        for (JournalRow row : ForgottenJournals.heldBy(heard.values(), pending.topology(), keptEra, newEra)) {
            heard.values().stream()
                    .filter(holder -> row.replicas().contains(holder.member().node()))
                    .forEach(holder -> listIfUnknown(holder.member(), holder.hello(), pending));
            pending.put(row);
            recordLoss(row.id(), pending);
        }
        heard.values().forEach(holder -> keepLogsOf(holder.member(), holder.hello(), pending));
    }

    private void keepLogsOf(Member holder, ControlMessage.Hello hello, PendingCommit pending) {
        int node = holder.node();
        for (NodeHistory.HeldLog log : hello.history().logs()) {
            JournalRow row =
                    pending.hasJournal(log.journal()) ? pending.topology().journal(log.journal()) : null;
            if (row != null && row.isUnverified() && !row.replicas().contains(node)) {
                listIfUnknown(holder, hello, pending);
                pending.put(row.withReplicas(
                        Stream.concat(row.replicas().stream(), Stream.of(node)).toList(), JournalRow.NOBODY));
            }
        }
    }

    private void listIfUnknown(Member holder, ControlMessage.Hello hello, PendingCommit pending) {
        if (pending.topology().node(holder.node()) == null) {
            pending.put(awaited(holder, hello.address(), hello.rack(), dutyOfUnlisted(holder, hello)));
        }
    }

    /** For a node that isn't in the topology. A retired one stays so, unless it has an empty disk and so is a new node. */
    public NodeInfo.Duty dutyOfUnlisted(Member member, ControlMessage.Hello hello) {
        return state.retiredNodes().contains(member.node()) && hello.clusterId() != 0
                ? NodeInfo.Duty.DECOMMISSION
                : NodeInfo.Duty.NORMAL;
    }

    private Stream<NodeHistory> histories() {
        return heard.values().stream().map(hello -> hello.hello().history());
    }

    private int era() {
        return state.lineage().era().number();
    }
}
