package quire.controller.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.VersionRules;
import quire.controller.membership.VoterKeeper;
import quire.controller.placement.JournalPool;
import quire.controller.recovery.RestoreEditor;
import quire.model.codec.MalformedException;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.RestoreStep;
import quire.model.metadata.TenantCommand;

/** Carries out admin commands for one commit. */
public final class AdminCommandExecutor {
    private final PendingCommit pending;
    private final IntFunction<AdminResult> acceptLoss;
    private final IntFunction<AdminResult> resetCapacity;
    private final Function<AdminCommand.AboutDisks, AdminResult> aboutDisks;
    private final Function<AdminCommand.MovePartitions, AdminResult> movePartitions;
    private final VoterKeeper voters;
    private final VersionRules versions;
    private final CatalogEditor catalog;
    private final TenantEditor tenants;
    private final GroupEditor groups;
    private final TopicNameGuard topicNames;
    private final Function<RestoreStep, AdminResult> restore;
    private final boolean areRoutesInDoubt;
    private boolean isRestoring;
    private long nextProducerId;

    /** @param bytes what they cost, in bytes of metadata or their equal */
    record Done(List<AdminResult> results, long bytes) {}

    /**
     * @param acceptLoss elects a leader for the journal of that id from whatever logs are left
     */
    public AdminCommandExecutor(
            ClusterState state,
            PendingCommit pending,
            IntFunction<AdminResult> acceptLoss,
            IntFunction<AdminResult> resetCapacity,
            Function<AdminCommand.AboutDisks, AdminResult> aboutDisks,
            Function<AdminCommand.MovePartitions, AdminResult> movePartitions,
            VoterKeeper voters,
            JournalPool pool,
            TopicNameGuard topicNames,
            Function<RestoreStep, AdminResult> restore) {
        this.restore = restore;
        this.isRestoring = state.restoration().isUnderWay();
        this.areRoutesInDoubt = state.audit().routesInDoubt();
        this.topicNames = topicNames;
        this.pending = pending;
        this.versions = new VersionRules(state);
        this.voters = voters;
        this.acceptLoss = acceptLoss;
        this.resetCapacity = resetCapacity;
        this.aboutDisks = aboutDisks;
        this.movePartitions = movePartitions;
        var heap = new CatalogRoom(state.catalog(), pending.topology());
        this.catalog = new CatalogEditor(state.catalog(), pending, heap, pool, topicNames::deleting);
        this.tenants = new TenantEditor(state.catalog().tenants(), catalog, pending, heap);
        this.groups = new GroupEditor(state.catalog(), pending, heap);
        this.nextProducerId = state.nextProducerId();
    }

    /** Carries out the first commands, until they have cost this much or one must wait. */
    Done executeSome(List<AdminCommand> commands, long mostBytes) {
        List<AdminResult> results = new ArrayList<>();
        long bytes = 0;
        for (AdminCommand command : commands) {
            if (bytes >= mostBytes || mustWait(command)) {
                break;
            }
            long before = pending.addedBytes();
            AdminResult result = execute(command);
            results.add(result);
            bytes += Math.max(
                    AdminPacing.COMMAND_BYTES,
                    pending.addedBytes() - before + result.message().length());
        }
        return new Done(results, bytes);
    }

    private boolean mustWait(AdminCommand command) {
        if (command instanceof AdminCommand.DeleteTopic) {
            return !topicNames.canRememberMore();
        }
        return command instanceof AdminCommand.CreateTopic create
                && (catalog.isBeingDeleted(create.name())
                        || (catalog.wasDeleted(create.name()) && !topicNames.isSafe(create.name())));
    }

    private static boolean editsCatalog(AdminCommand command) {
        return switch (command) {
            case AdminCommand.CreateTopic _,
                    AdminCommand.DeleteTopic _,
                    AdminCommand.GrowTopic _,
                    AdminCommand.ConfigureTopic _,
                    AdminCommand.ConfigureGroup _,
                    AdminCommand.MakeRoomForLetters _,
                    AdminCommand.ReserveProducerIds _,
                    TenantCommand _ -> true;
            default -> false;
        };
    }

    /** Until the audit is over, more can be given up, and the bucket may have the only copy of that. */
    private AdminResult resumeDeletions() {
        if (areRoutesInDoubt) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID,
                    "it isn't settled yet what the loss gives up, so the bucket keeps everything; see `quire status`");
        }
        pending.add(new Change.ResumeDeletions());
        return AdminResult.OK;
    }

    private AdminResult restore(RestoreStep command) {
        AdminResult result = restore.apply(command);
        isRestoring |= result.isOk();
        return result;
    }

    private AdminResult execute(AdminCommand command) {
        if (isRestoring && editsCatalog(command)) {
            return RestoreEditor.UNDER_WAY;
        }
        try {
            return switch (command) {
                case AdminCommand.CreateTopic create -> tenants.createTopic(create, nextProducerId);
                case AdminCommand.DeleteTopic(long number) -> catalog.delete(number);
                case AdminCommand.GrowTopic grow -> catalog.grow(grow);
                case AdminCommand.ConfigureTopic configure -> catalog.configure(configure);
                case AdminCommand.MakeRoomForLetters(long number) -> catalog.prepareForDeadLetters(number);
                case AdminCommand.ConfigureGroup configure ->
                    tenants.unlessDeleted(configure.group(), configure.tenantId(), () -> configureGroup(configure));
                case AdminCommand.ReserveProducerIds(int count) -> reserveProducerIds(count);
                case AdminCommand.SetDuty(int node, var duty) -> setDuty(node, duty);
                case AdminCommand.ResetCapacity(int node) -> resetCapacity.apply(node);
                case AdminCommand.AboutDisks word -> aboutDisks.apply(word);
                case AdminCommand.AcceptLoss(int journal) -> acceptLoss.apply(journal);
                case AdminCommand.ResumeDeletions _ -> resumeDeletions();
                case AdminCommand.MovePartitions move -> movePartitions.apply(move);
                case AdminCommand.FinaliseUpgrade _ -> versions.finalise(pending);
                case AdminCommand.SetControllers(List<Integer> nodes) -> voters.choose(nodes, pending);
                case AdminCommand.Sync _ -> AdminResult.OK;
                case RestoreStep step -> restore(step);
                case TenantCommand about -> tenants.execute(about);
            };
        } catch (MalformedException e) {
            return AdminResult.refused(Code.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private AdminResult configureGroup(AdminCommand.ConfigureGroup command) {
        AdminResult result = groups.configure(command);
        if (result.isOk() && command.set().get(GroupSettings.DEAD_LETTER_TOPIC) instanceof String topic) {
            catalog.prepareForDeadLetters(topic);
        }
        return result;
    }

    private AdminResult reserveProducerIds(int count) {
        long first = nextProducerId;
        nextProducerId += Math.max(count, 0);
        pending.add(new Change.ReserveProducerIds(nextProducerId));
        return AdminResult.ok(first);
    }

    private AdminResult setDuty(int id, NodeInfo.Duty duty) {
        NodeInfo node = pending.topology().node(id);
        if (node == null) {
            return AdminResult.refused(Code.NOT_FOUND, "there is no node " + id);
        }
        long staying = pending.nodes().stream()
                .filter(other -> other.id() != id && other.duty() != NodeInfo.Duty.DECOMMISSION)
                .count();
        if (duty == NodeInfo.Duty.DECOMMISSION && staying < JournalRow.COPIES) {
            return AdminResult.refused(
                    Code.TOO_FEW_NODES, "a cluster needs three nodes; add one before decommissioning node " + id);
        }
        pending.put(node.with(duty));
        return AdminResult.OK;
    }
}
