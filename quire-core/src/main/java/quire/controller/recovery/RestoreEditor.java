package quire.controller.recovery;

import java.util.List;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.PieceAudit;
import quire.model.metadata.RestoreStep;

/**
 * Carries out the commands of a restore. Its end is an accepted loss of metadata: the journals' backups are of different moments,
 * and the old cluster gave out offsets, epochs and ids that none of them shows.
 */
public final class RestoreEditor {
    public static final AdminResult UNDER_WAY = AdminResult.refused(
            Code.INVALID, "the cluster is being restored; if `quire restore` has stopped, run it again");

    /** Places journals of these kinds, and returns false if there are too few nodes. */
    public interface JournalMaker {
        boolean add(List<JournalKind> kinds, PendingCommit pending);
    }

    private final ClusterState state;
    private final IdFloors floors;
    private final JournalMaker journals;

    public RestoreEditor(ClusterState state, IdFloors floors, JournalMaker journals) {
        this.state = state;
        this.floors = floors;
        this.journals = journals;
    }

    public AdminResult execute(RestoreStep command, PendingCommit pending) {
        if (command instanceof RestoreStep.Begin begin) {
            return begin(begin, pending);
        }
        if (command instanceof RestoreStep.OwnSources && !state.restoration().isUnderWay()) {
            pending.add(new Change.OwnSources());
            return AdminResult.OK;
        }
        if (!state.restoration().isUnderWay()) {
            return AdminResult.refused(Code.INVALID, "no restore is under way");
        }
        if (command instanceof RestoreStep.AddRows(CatalogImage.Rows rows)) {
            rows.tenants().forEach(row -> pending.add(new Change.PutTenant(row)));
            rows.acls().forEach(row -> pending.add(new Change.PutAcls(row)));
            rows.groups().forEach(row -> pending.add(new Change.PutGroupSettings(row)));
            rows.topics().forEach(row -> pending.add(new Change.PutTopic(row)));
        } else if (command instanceof RestoreStep.Finish finish) {
            finish(finish, pending);
        }
        return AdminResult.OK;
    }

    private AdminResult begin(RestoreStep.Begin begin, PendingCommit pending) {
        if (state.restoration().isUnderWay()) {
            return state.restoration().equals(begin.restoration())
                    ? AdminResult.OK
                    : AdminResult.refused(
                            Code.INVALID,
                            "a restore from the prefix '%s' is unfinished; run it again as it was, or begin with a new cluster"
                                    .formatted(state.restoration()
                                            .sources()
                                            .getFirst()
                                            .prefix()));
        }
        if (!pending.journals().isEmpty()) {
            return AdminResult.refused(
                    Code.INVALID,
                    "this cluster has had topics or groups; restore into a new one, before any client connects");
        }
        if (!journals.add(begin.journals(), pending)) {
            return AdminResult.refused(Code.TOO_FEW_NODES, "a restore needs three running nodes");
        }
        pending.add(new Change.PutRestoration(begin.restoration(), 0));
        pending.add(new Change.PutAudit(new PieceAudit(state.version() + 1, true)));
        return AdminResult.OK;
    }

    private void finish(RestoreStep.Finish old, PendingCommit pending) {
        int epoch = floors.eraAbove(
                pending.journals().stream().mapToInt(JournalRow::epoch).reduce(old.epoch(), Math::max));
        long nextTopicNumber = floors.topicNumberAbove(
                Math.max(old.nextTopicNumber(), state.catalog().nextTopicNumber()));
        pending.journals().forEach(row -> pending.put(row.withEpoch(epoch)));
        long nextProducerId = floors.producerIdAbove(Math.max(old.nextProducerId(), state.nextProducerId()));
        pending.add(new Change.PutRestoration(
                state.restoration().finished(state.versions().allows(3) ? nextProducerId : 0), nextTopicNumber));
        pending.add(new Change.ReserveProducerIds(nextProducerId));
        pending.add(
                new Change.RecordLoss(AcceptedLosses.METADATA, nextTopicNumber, floors.offsetAbove(old.offsetFloor())));
        // What was lost can only be under the old prefix, where this cluster never deletes.
        pending.add(new Change.ResumeDeletions());
        pending.add(new Change.PutAudit(new PieceAudit(state.version() + 1, true)));
    }
}
