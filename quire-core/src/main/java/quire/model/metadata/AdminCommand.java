package quire.model.metadata;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.LetterRoom;

/** Something asked of the controller. A {@link Receipt} keeps it from being carried out twice. */
public sealed interface AdminCommand
        permits AdminCommand.CreateTopic,
                AdminCommand.DeleteTopic,
                AdminCommand.GrowTopic,
                AdminCommand.ConfigureTopic,
                AdminCommand.ConfigureGroup,
                AdminCommand.MakeRoomForLetters,
                AdminCommand.ReserveProducerIds,
                AdminCommand.SetDuty,
                AdminCommand.ResetCapacity,
                AdminCommand.AboutDisks,
                AdminCommand.FinaliseUpgrade,
                AdminCommand.SetControllers,
                AdminCommand.AcceptLoss,
                AdminCommand.ResumeDeletions,
                AdminCommand.Sync,
                AdminCommand.MovePartitions,
                RestoreStep,
                TenantCommand {
    /**
     * The caller has validated the name and settings.
     *
     * @param salt random; becomes half of the topic's id, and tells a retry from a clash
     * @param tenantId of the tenant that asks, which must still exist; {@link TenantId#NONE} if no tenant does
     */
    record CreateTopic(String name, int partitions, Map<String, String> settings, long salt, long tenantId)
            implements AdminCommand {
        public CreateTopic(String name, int partitions, Map<String, String> settings, long salt) {
            this(name, partitions, settings, salt, TenantId.NONE);
        }
    }

    record DeleteTopic(long number) implements AdminCommand {}

    /** From now on the topic's readers are to expect the largest batches. Its settings stay as they are. */
    @Since(LetterRoom.FIRST_VERSION)
    record MakeRoomForLetters(long number) implements AdminCommand {}

    record GrowTopic(long number, int partitions) implements AdminCommand {}

    record ConfigureTopic(long number, Map<String, String> set, List<String> unset) implements AdminCommand {}

    /** @param tenantId as in {@link CreateTopic} */
    record ConfigureGroup(String group, long tenantId, Map<String, String> set, List<String> unset)
            implements AdminCommand {}

    /** The result's value is the first id of the block. */
    record ReserveProducerIds(int count) implements AdminCommand {}

    record SetDuty(int node, NodeInfo.Duty duty) implements AdminCommand {}

    /** Gives a node its full share of hot load again, without waiting for the next trial. */
    @Since(3)
    record ResetCapacity(int node) implements AdminCommand {}

    /**
     * An operator's word that ends a wait after an outage. An outage can come before a finalisation, and a dead node prevents one. So
     * these need only a controller that knows them, and store nothing that an older build can't read.
     */
    sealed interface AboutDisks extends AdminCommand {
        int FIRST_VERSION = 3;
    }

    /** See {@link NodeInfo#isLost}. */
    @Since(AboutDisks.FIRST_VERSION)
    record DeclareLost(int node) implements AboutDisks {}

    /** The running nodes' folders, where they are copies, were made after the originals were last written. */
    @Since(AboutDisks.FIRST_VERSION)
    record TrustCopies() implements AboutDisks {}

    /** Raises the cluster version to the newest that any node supports, if all do. */
    record FinaliseUpgrade() implements AdminCommand {}

    /** Success says only that the change has begun. An empty list leaves the choice to the cluster. */
    record SetControllers(List<Integer> nodes) implements AdminCommand {}

    /** Lets a waiting journal go on with the longest log that can be reached, even if that loses messages. */
    record AcceptLoss(int journal) implements AdminCommand {
        /** Changes no journal, but has moved partitions give up what journals have lost without anybody noticing. */
        public static final int OF_PIECES = -1;
    }

    /** Success says only that the journal is fit and that the moves were asked for. Repeat it until the routes change. */
    record MovePartitions(int journal, List<Move> moves) implements AdminCommand {}

    /** Lets journals delete from the bucket again, after an accepted loss. */
    record ResumeDeletions() implements AdminCommand {}

    /** Changes nothing. Like every command, it is answered only once the asking node has all earlier changes. */
    record Sync() implements AdminCommand {}

    Kinds<AdminCommand> KINDS = new Kinds<AdminCommand>("command")
            .add(
                    0,
                    CreateTopic.class,
                    (m, out) -> out.string(m.name())
                            .int32(m.partitions())
                            .strings(m.settings())
                            .int64(m.salt())
                            .int64(m.tenantId()),
                    in -> new CreateTopic(in.string(), in.int32(), in.strings(), in.int64(), in.int64()))
            .add(
                    21,
                    MakeRoomForLetters.class,
                    (m, out) -> out.int64(m.number()),
                    in -> new MakeRoomForLetters(in.int64()))
            .add(1, DeleteTopic.class, (m, out) -> out.int64(m.number()), in -> new DeleteTopic(in.int64()))
            .add(
                    2,
                    GrowTopic.class,
                    (m, out) -> out.int64(m.number()).int32(m.partitions()),
                    in -> new GrowTopic(in.int64(), in.int32()))
            .add(
                    3,
                    ConfigureTopic.class,
                    (m, out) -> out.int64(m.number()).strings(m.set()).list(m.unset(), (item, o) -> o.string(item)),
                    in -> new ConfigureTopic(in.int64(), in.strings(), in.list(ByteReader::string)))
            .add(
                    20,
                    ConfigureGroup.class,
                    (m, out) -> out.string(m.group())
                            .int64(m.tenantId())
                            .strings(m.set())
                            .list(m.unset(), (name, o) -> o.string(name)),
                    in -> new ConfigureGroup(in.string(), in.int64(), in.strings(), in.list(ByteReader::string)))
            .add(
                    4,
                    ReserveProducerIds.class,
                    (m, out) -> out.int32(m.count()),
                    in -> new ReserveProducerIds(in.int32()))
            .add(
                    5,
                    SetDuty.class,
                    (m, out) -> out.int32(m.node()).constant(m.duty()),
                    in -> new SetDuty(in.int32(), in.constant(NodeInfo.Duty.values())))
            .add(82, DeclareLost.class, (m, out) -> out.int32(m.node()), in -> new DeclareLost(in.int32()))
            .add(84, ResetCapacity.class, (m, out) -> out.int32(m.node()), in -> new ResetCapacity(in.int32()))
            .add(83, TrustCopies.class, (_, _) -> {}, _ -> new TrustCopies())
            .add(81, FinaliseUpgrade.class, (_, _) -> {}, _ -> new FinaliseUpgrade())
            .add(6, AcceptLoss.class, (m, out) -> out.int32(m.journal()), in -> new AcceptLoss(in.int32()))
            .add(61, ResumeDeletions.class, (_, _) -> {}, _ -> new ResumeDeletions())
            .add(
                    80,
                    SetControllers.class,
                    (m, out) -> out.list(m.nodes(), (node, o) -> o.int32(node)),
                    in -> new SetControllers(in.list(ByteReader::int32)))
            .add(7, Sync.class, (_, _) -> {}, _ -> new Sync())
            .add(
                    8,
                    MovePartitions.class,
                    (m, out) -> out.int32(m.journal()).structs(m.moves(), Move::write),
                    in -> new MovePartitions(in.int32(), in.structs(Move::read)))
            .add(
                    32,
                    TenantCommand.Create.class,
                    (m, out) -> out.struct(m.tenant(), Tenant::write)
                            .int64(m.salt())
                            .bool(m.onlyIfUnused()),
                    in -> new TenantCommand.Create(in.struct(Tenant::read), in.int64(), in.bool()))
            .add(
                    33,
                    TenantCommand.Delete.class,
                    (m, out) -> out.string(m.tenant()).bool(m.withTopics()),
                    in -> new TenantCommand.Delete(in.string(), in.bool()))
            .add(
                    34,
                    TenantCommand.PutLogin.class,
                    (m, out) -> out.struct(m.login(), Login::write).bool(m.isNew()),
                    in -> new TenantCommand.PutLogin(in.struct(Login::read), in.bool()))
            .add(
                    35,
                    TenantCommand.Revoke.class,
                    (m, out) -> out.string(m.login()),
                    in -> new TenantCommand.Revoke(in.string()))
            .add(
                    36,
                    TenantCommand.SetQuotas.class,
                    (m, out) -> out.string(m.tenant()).structs(new TreeMap<>(m.limits()).entrySet(), Quota::write),
                    in -> new TenantCommand.SetQuotas(in.string(), Quota.read(in)))
            .add(
                    90,
                    RestoreStep.Begin.class,
                    (m, out) -> out.struct(m.restoration(), Restoration::write)
                            .list(m.journals(), (kind, o) -> o.constant(kind)),
                    in -> new RestoreStep.Begin(
                            in.struct(Restoration::read), in.list(i -> i.constant(JournalKind.values()))))
            .add(
                    91,
                    RestoreStep.AddRows.class,
                    (m, out) -> out.struct(m.rows(), CatalogImage.Rows::write),
                    in -> new RestoreStep.AddRows(in.struct(CatalogImage.Rows::read)))
            .add(
                    92,
                    RestoreStep.Finish.class,
                    (m, out) -> out.int32(m.epoch())
                            .int64(m.nextTopicNumber())
                            .int64(m.nextProducerId())
                            .int64(m.offsetFloor()),
                    in -> new RestoreStep.Finish(in.int32(), in.int64(), in.int64(), in.int64()))
            .add(93, RestoreStep.OwnSources.class, (_, _) -> {}, _ -> new RestoreStep.OwnSources())
            .add(
                    37,
                    TenantCommand.SetSuspended.class,
                    (m, out) -> out.string(m.tenant()).bool(m.suspended()),
                    in -> new TenantCommand.SetSuspended(in.string(), in.bool()))
            .add(
                    38,
                    TenantCommand.SetVerifier.class,
                    (m, out) -> out.struct(m.asker(), Login::write)
                            .string(m.login())
                            .string(m.before())
                            .string(m.after()),
                    in -> new TenantCommand.SetVerifier(in.struct(Login::read), in.string(), in.string(), in.string()))
            .add(
                    39,
                    TenantCommand.ChangeAcls.class,
                    (m, out) -> out.struct(m.asker(), Login::write)
                            .structs(m.added(), Acl::write)
                            .structs(m.removed(), Acl::write),
                    in -> new TenantCommand.ChangeAcls(
                            in.struct(Login::read), in.structs(Acl::read), in.structs(Acl::read)));

    static void write(AdminCommand value, ByteWriter out) {
        out.oneOf(KINDS, value);
    }

    static AdminCommand read(ByteReader in) {
        return in.oneOf(KINDS);
    }
}
