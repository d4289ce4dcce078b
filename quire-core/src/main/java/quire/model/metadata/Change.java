package quire.model.metadata;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;

/** One row of metadata, as the controller changes it. */
public sealed interface Change {
    record PutBuild(Versions.NodeBuild row) implements Change {}

    record FinaliseVersion(int version) implements Change {}

    record Founded(long clusterId) implements Change {}

    /** In a controller's first commit, before it hands out any id. */
    record BeginTenure(long id, long nextTopicNumber, long nextProducerId) implements Change {}

    record BeginEra(Lineage.Era era) implements Change {}

    /** See {@link Lineage.Era#recalled}. */
    record Recalled(MetadataPosition upTo) implements Change {}

    record PutNode(NodeInfo node) implements Change {}

    /** Its id is kept among the {@linkplain ClusterState#retiredNodes retired}. */
    record RemoveNode(int node) implements Change {}

    record PutJournal(JournalRow row) implements Change {}

    /** Far smaller than the row, since every journal that is being written has one every few seconds. */
    record RaiseFloor(int journal, CommitFloor floor) implements Change {}

    record PutTopic(Topic topic) implements Change {}

    record RemoveTopic(long number) implements Change {}

    record ReserveProducerIds(long nextProducerId) implements Change {}

    record PutTenant(Tenant tenant) implements Change {}

    record RemoveTenant(String name) implements Change {}

    /** An empty list removes the row. */
    record PutAcls(TenantAcls row) implements Change {}

    /** A row without values is removed. */
    record PutGroupSettings(GroupSettings row) implements Change {}

    record PutReceipt(Receipt receipt) implements Change {}

    /** A route goes only with its topic. */
    record PutRoute(Route route) implements Change {}

    record PutAudit(PieceAudit audit) implements Change {}

    /** See {@link AcceptedLosses}. */
    record RecordLoss(int journal, long topicsBelow, long offsetFloor) implements Change {}

    /** See {@link AcceptedLosses#holdsDeletions}. */
    record ResumeDeletions() implements Change {}

    /** See {@link Restoration#ownsSources}. */
    record OwnSources() implements Change {}

    /** See {@link ClusterState#hasBucket}. */
    @Since(4)
    record RecordBucket() implements Change {}

    /** @param nextTopicNumber no topic that is made from now on has a lower one */
    record PutRestoration(Restoration restoration, long nextTopicNumber) implements Change {}

    /** Every leader has heard of all deletions of topics but the latest so many. */
    record ForgetDeletedNames(int kept) implements Change {}

    record PutForgotten(ForgottenTopics.Owner owner) implements Change {}

    record PutControllers(Controllers controllers) implements Change {}

    Kinds<Change> KINDS = new Kinds<Change>("metadata change")
            .add(
                    80,
                    PutControllers.class,
                    (m, out) -> out.struct(m.controllers(), Controllers::write),
                    in -> new PutControllers(in.struct(Controllers::read)))
            .add(0, Founded.class, (m, out) -> out.int64(m.clusterId()), in -> new Founded(in.int64()))
            .add(
                    1,
                    PutNode.class,
                    (m, out) -> out.struct(m.node(), NodeInfo::write),
                    in -> new PutNode(in.struct(NodeInfo::read)))
            .add(
                    81,
                    PutBuild.class,
                    (m, out) -> out.struct(m.row(), Versions.NodeBuild::write),
                    in -> new PutBuild(in.struct(Versions.NodeBuild::read)))
            .add(82, FinaliseVersion.class, (m, out) -> out.int32(m.version()), in -> new FinaliseVersion(in.int32()))
            .add(2, RemoveNode.class, (m, out) -> out.int32(m.node()), in -> new RemoveNode(in.int32()))
            .add(
                    3,
                    PutJournal.class,
                    (m, out) -> out.struct(m.row(), JournalRow::write),
                    in -> new PutJournal(in.struct(JournalRow::read)))
            .add(
                    4,
                    PutTopic.class,
                    (m, out) -> out.struct(m.topic(), Topic::write),
                    in -> new PutTopic(in.struct(Topic::read)))
            .add(5, RemoveTopic.class, (m, out) -> out.int64(m.number()), in -> new RemoveTopic(in.int64()))
            .add(
                    6,
                    ReserveProducerIds.class,
                    (m, out) -> out.int64(m.nextProducerId()),
                    in -> new ReserveProducerIds(in.int64()))
            .add(
                    7,
                    PutTenant.class,
                    (m, out) -> out.struct(m.tenant(), Tenant::write),
                    in -> new PutTenant(in.struct(Tenant::read)))
            .add(8, RemoveTenant.class, (m, out) -> out.string(m.name()), in -> new RemoveTenant(in.string()))
            .add(
                    70,
                    PutAcls.class,
                    (m, out) -> out.struct(m.row(), TenantAcls::write),
                    in -> new PutAcls(in.struct(TenantAcls::read)))
            .add(
                    20,
                    PutGroupSettings.class,
                    (m, out) -> out.struct(m.row(), GroupSettings::write),
                    in -> new PutGroupSettings(in.struct(GroupSettings::read)))
            .add(
                    9,
                    PutReceipt.class,
                    (m, out) -> out.struct(m.receipt(), Receipt::write),
                    in -> new PutReceipt(in.struct(Receipt::read)))
            .add(
                    10,
                    BeginTenure.class,
                    (m, out) -> out.int64(m.id()).int64(m.nextTopicNumber()).int64(m.nextProducerId()),
                    in -> new BeginTenure(in.int64(), in.int64(), in.int64()))
            .add(
                    11,
                    BeginEra.class,
                    (m, out) -> out.struct(m.era(), Lineage.Era::write),
                    in -> new BeginEra(in.struct(Lineage.Era::read)))
            .add(
                    12,
                    PutRoute.class,
                    (m, out) -> out.struct(m.route(), Route::write),
                    in -> new PutRoute(in.struct(Route::read)))
            .add(
                    24,
                    RaiseFloor.class,
                    (m, out) -> out.int32(m.journal()).struct(m.floor(), CommitFloor::write),
                    in -> new RaiseFloor(in.int32(), in.struct(CommitFloor::read)))
            .add(
                    16,
                    PutAudit.class,
                    (m, out) -> out.struct(m.audit(), PieceAudit::write),
                    in -> new PutAudit(in.struct(PieceAudit::read)))
            .add(
                    60,
                    RecordLoss.class,
                    (m, out) -> out.int32(m.journal()).int64(m.topicsBelow()).int64(m.offsetFloor()),
                    in -> new RecordLoss(in.int32(), in.int64(), in.int64()))
            .add(61, ResumeDeletions.class, (_, _) -> {}, _ -> new ResumeDeletions())
            .add(92, RecordBucket.class, (_, _) -> {}, _ -> new RecordBucket())
            .add(91, OwnSources.class, (_, _) -> {}, _ -> new OwnSources())
            .add(
                    90,
                    PutRestoration.class,
                    (m, out) -> out.struct(m.restoration(), Restoration::write).int64(m.nextTopicNumber()),
                    in -> new PutRestoration(in.struct(Restoration::read), in.int64()))
            .add(
                    37,
                    PutForgotten.class,
                    (m, out) -> out.struct(m.owner(), ForgottenTopics.Owner::write),
                    in -> new PutForgotten(in.struct(ForgottenTopics.Owner::read)))
            .add(
                    53,
                    Recalled.class,
                    (m, out) -> out.struct(m.upTo(), MetadataPosition::write),
                    in -> new Recalled(in.struct(MetadataPosition::read)))
            .add(
                    30,
                    ForgetDeletedNames.class,
                    (m, out) -> out.int32(m.kept()),
                    in -> new ForgetDeletedNames(in.int32()));

    static void write(Change value, ByteWriter out) {
        out.oneOf(KINDS, value);
    }

    static Change read(ByteReader in) {
        return in.oneOf(KINDS);
    }
}
