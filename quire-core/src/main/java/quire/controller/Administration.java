package quire.controller;

import java.util.ArrayList;
import java.util.List;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.AdminResult.Code;
import quire.model.Change;
import quire.model.ClusterState;
import quire.model.JournalRow;
import quire.model.MalformedException;
import quire.model.NodeInfo;
import quire.model.TenantCommand;

/** Carries out admin commands for one commit. */
final class Administration {
    private final Draft draft;
    private final Elections elections;
    private final CatalogEditor catalog;
    private final TenantEditor tenants;
    private final NameReuse nameReuse;
    private long nextProducerId;

    /** @param bytes what they cost, in bytes of metadata or their equal */
    record Done(List<AdminResult> results, long bytes) {}

    Administration(ClusterState state, Draft draft, Elections elections, ControllerConfig config, NameReuse nameReuse) {
        this.nameReuse = nameReuse;
        this.draft = draft;
        this.elections = elections;
        this.catalog = new CatalogEditor(state.catalog(), draft, config, nameReuse::deleting);
        this.tenants = new TenantEditor(state.catalog().tenants(), catalog, draft);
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
            long before = draft.addedBytes();
            AdminResult result = execute(command);
            results.add(result);
            bytes += Math.max(
                    AdminPacing.COMMAND_BYTES,
                    draft.addedBytes() - before + result.message().length());
        }
        return new Done(results, bytes);
    }

    private boolean mustWait(AdminCommand command) {
        return command instanceof AdminCommand.CreateTopic create
                && (catalog.isBeingDeleted(create.name())
                        || (catalog.wasDeleted(create.name()) && !nameReuse.isSafe(create.name())));
    }

    private AdminResult execute(AdminCommand command) {
        try {
            return switch (command) {
                case AdminCommand.CreateTopic create -> tenants.createTopic(create, nextProducerId);
                case AdminCommand.DeleteTopic(long number) -> catalog.delete(number);
                case AdminCommand.GrowTopic grow -> catalog.grow(grow);
                case AdminCommand.ConfigureTopic configure -> catalog.configure(configure);
                case AdminCommand.ReserveProducerIds(int count) -> reserveProducerIds(count);
                case AdminCommand.SetDuty(int node, var duty) -> setDuty(node, duty);
                case AdminCommand.AcceptLoss(int journal) -> elections.acceptLoss(journal, draft);
                case AdminCommand.Sync _ -> AdminResult.OK;
                case TenantCommand about -> tenants.execute(about);
            };
        } catch (MalformedException e) {
            return AdminResult.refused(Code.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private AdminResult reserveProducerIds(int count) {
        long first = nextProducerId;
        nextProducerId += Math.max(count, 0);
        draft.add(new Change.ReserveProducerIds(nextProducerId));
        return AdminResult.ok(first);
    }

    private AdminResult setDuty(int id, NodeInfo.Duty duty) {
        NodeInfo node = draft.topology().node(id);
        if (node == null) {
            return AdminResult.refused(Code.NOT_FOUND, "there is no node " + id);
        }
        long staying = draft.nodes().stream()
                .filter(other -> other.id() != id && other.duty() != NodeInfo.Duty.DECOMMISSION)
                .count();
        if (duty == NodeInfo.Duty.DECOMMISSION && staying < JournalRow.COPIES) {
            return AdminResult.refused(
                    Code.TOO_FEW_NODES, "a cluster needs three nodes; add one before decommissioning node " + id);
        }
        draft.put(node.with(duty));
        return AdminResult.OK;
    }
}
