package quire.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.controller.commit.PendingCommit;
import quire.controller.placement.JournalPool;
import quire.controller.placement.PoolLayout;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Acl;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Login;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

class TenantEditorTest {
    private static final Tenant ACME = new Tenant("acme", List.of(new Login("acme", "one")), Map.of());

    private final ClusterState state = new ClusterState();
    private final Random salts = new Random(1);

    TenantEditorTest() {
        apply(IntStream.rangeClosed(1, 3)
                .<Change>mapToObj(id -> new Change.PutNode(new NodeInfo(
                        new Member(id, 1, 1),
                        new Address("host", id),
                        "",
                        NodeInfo.Liveness.LIVE,
                        NodeInfo.Duty.NORMAL)))
                .toList());
    }

    /** All in one commit, which travels as bytes. */
    private List<Code> commit(AdminCommand... commands) {
        var pending = new PendingCommit(state.topology());
        var heap = new CatalogRoom(state.catalog(), pending.topology());
        var topics = new CatalogEditor(state.catalog(), pending, heap, new JournalPool(PoolLayout.of(0, 4)), _ -> {});
        var tenants = new TenantEditor(state.catalog().tenants(), topics, pending, heap);
        var groups = new GroupEditor(state.catalog(), pending, heap);
        List<Code> codes = new ArrayList<>();
        for (AdminCommand command : commands) {
            var bytes = new ByteWriter();
            AdminCommand.write(command, bytes);
            AdminCommand sent = AdminCommand.read(new ByteReader(bytes.toArray()));
            AdminResult result = switch (sent) {
                case TenantCommand about -> tenants.execute(about);
                case AdminCommand.ConfigureGroup group ->
                    tenants.unlessDeleted(group.group(), group.tenantId(), () -> groups.configure(group));
                default -> tenants.createTopic((AdminCommand.CreateTopic) sent, 0);
            };
            codes.add(result.code());
        }
        apply(pending.changes());
        return codes;
    }

    private void apply(List<Change> changes) {
        state.apply(ChangeSet.decode(new ChangeSet(state.version() + 1, changes).encode()), ClusterState.Observer.NONE);
    }

    private AdminCommand creation(Tenant tenant) {
        return new TenantCommand.Create(tenant, salts.nextLong());
    }

    @ParameterizedTest
    @CsvSource({"default, audit", "ops, ops.events"})
    void aNewTenantGetsTheTopicsThatBearItsNameOnlyIfItIsToAdoptThem(String name, String topic) {
        var tenant = new Tenant(name, List.of(new Login(name, "one")), Map.of());
        var careful = new TenantCommand.Create(tenant, 1, true);

        assertThat(commit(new AdminCommand.CreateTopic(topic, 1, Map.of(), 1), careful))
                .containsExactly(Code.OK, Code.INVALID);
        assertThat(commit(careful)).containsExactly(Code.INVALID);
        assertThat(state.catalog().tenants().named(name)).isNull();

        assertThat(commit(new TenantCommand.Create(tenant, 1, false))).containsExactly(Code.OK);
        assertThat(commit(careful)).as("a retry").containsExactly(Code.OK);
    }

    private long idOfAcme() {
        return state.catalog().tenants().idOf("acme").value();
    }

    private static AdminCommand topicAskedBy(long tenantId) {
        return new AdminCommand.CreateTopic("acme.late", 1, Map.of(), 1, tenantId);
    }

    private static AdminCommand topic(String name, int partitions) {
        return new AdminCommand.CreateTopic(name, partitions, Map.of(), 1);
    }

    @Test
    void theLastBillOfANameThatWasNeverCreatedOutlastsASuspension() {
        long stamp = idOfAcme();
        commit(topic("acme.orders", 1), new TenantCommand.Delete("acme", true));

        commit(topic("acme.again", 1), new TenantCommand.SetSuspended("acme", true));

        assertThat(state.catalog().tenants().isSuperseded("acme", stamp)).isFalse();
    }

    /** A producer that is still running makes its topic again. */
    @Test
    void aLastBillOutlastsSuspendingAndDeletingStragglersButNotANewOwner() {
        Tenants tenants = state.catalog().tenants();
        List<Long> stamps = new ArrayList<>();
        commit(creation(ACME));
        stamps.add(idOfAcme());
        commit(new TenantCommand.Delete("acme", true));
        stamps.add(idOfAcme());

        commit(topic("acme.again", 1), new TenantCommand.Delete("acme", true));
        assertThat(stamps).noneMatch(stamp -> tenants.isSuperseded("acme", stamp));
        commit(topic("acme.again", 1), new TenantCommand.SetSuspended("acme", true));
        assertThat(stamps).noneMatch(stamp -> tenants.isSuperseded("acme", stamp));
        commit(new TenantCommand.Delete("acme", true));
        assertThat(stamps).noneMatch(stamp -> tenants.isSuperseded("acme", stamp));

        commit(topic("acme.new", 1), new TenantCommand.SetSuspended("acme", false));
        commit(new TenantCommand.PutLogin(new Login("acme", "two")));
        assertThat(stamps).allMatch(stamp -> tenants.isSuperseded("acme", stamp));
        commit(new TenantCommand.Delete("acme", true));
        assertThat(stamps).allMatch(stamp -> tenants.isSuperseded("acme", stamp));
    }

    @Test
    void aRepeatedCreationSucceedsButAnotherPasswordDoesNotTakeTheTenantOver() {
        var usurper = creation(ACME.with(new Login("acme", "two")));
        assertThat(commit(creation(ACME), creation(ACME), usurper))
                .containsExactly(Code.OK, Code.OK, Code.ALREADY_EXISTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"operator", "a.b", "", "__consumer_offsets"})
    void namesThatMeanSomethingElseAreRefused(String name) {
        assertThat(commit(creation(new Tenant(name, List.of(), Map.of())))).containsExactly(Code.INVALID);
    }

    @Test
    void thePartitionQuotaCountsWhatTheSameCommitHasCreated() {
        commit(creation(ACME), new TenantCommand.SetQuotas("acme", Map.of(Quota.PARTITIONS, 10L)), topic("acme.a", 4));

        assertThat(commit(topic("acme.b", 4), topic("acme.c", 4), topic("acme.d", 2), topic("other.a", 2000)))
                .containsExactly(Code.OK, Code.OVER_QUOTA, Code.OK, Code.OK);
    }

    @Test
    void aTenantsOwnQuotaBeatsTheOperatorsDefaultWhichBeatsTheBuiltInOne() {
        Tenants tenants = state.catalog().tenants();
        commit(creation(ACME));
        assertThat(tenants.limit("acme", Quota.GROUPS)).isEqualTo(Quota.GROUPS.builtIn());
        assertThat(tenants.limit("other", Quota.GROUPS)).isEqualTo(Quota.UNLIMITED);

        commit(
                new TenantCommand.SetQuotas(Tenant.DEFAULTS, Map.of(Quota.GROUPS, 5L)),
                new TenantCommand.SetQuotas("acme", Map.of(Quota.GROUPS, 7L)));
        assertThat(tenants.limit("acme", Quota.GROUPS)).isEqualTo(7);

        commit(new TenantCommand.SetQuotas("acme", Map.of(Quota.GROUPS, -1L)));
        assertThat(tenants.limit("acme", Quota.GROUPS)).isEqualTo(5);
    }

    @Test
    void revokingTheLastLoginLiftsNoQuota() {
        commit(creation(ACME));
        commit(new TenantCommand.Revoke("acme"));
        commit(new TenantCommand.SetQuotas("acme", Map.of(Quota.GROUPS, 7L)));

        assertThat(commit(topic("acme.huge", (int) Quota.PARTITIONS.builtIn() + 1)))
                .containsExactly(Code.OVER_QUOTA);
    }

    @Test
    void aDeletedTenantCreatesNoTopicEvenOnceItsNameIsTakenAgain() {
        commit(creation(ACME));
        long first = idOfAcme();

        assertThat(commit(new TenantCommand.Delete("acme", true), topicAskedBy(first)))
                .containsExactly(Code.OK, Code.NOT_FOUND);
        assertThat(commit(topicAskedBy(first))).containsExactly(Code.NOT_FOUND);
        assertThat(commit(creation(ACME), topicAskedBy(first))).containsExactly(Code.OK, Code.NOT_FOUND);
        assertThat(commit(topicAskedBy(idOfAcme()))).containsExactly(Code.OK);
    }

    @Test
    void aTenantOwnsWhatItsNameHadBeforeItButNothingOfADeletedTenant() {
        Tenants tenants = state.catalog().tenants();
        commit(topic("acme.a", 1));
        long beforeAnyRow = idOfAcme();
        commit(creation(ACME));
        long first = idOfAcme();
        commit(new TenantCommand.Revoke("acme"), new TenantCommand.SetQuotas("acme", Map.of()));
        assertThat(List.of(beforeAnyRow, first)).doesNotHaveDuplicates().allMatch(tenants.idOf("acme")::owns);

        commit(new TenantCommand.Delete("acme", true), creation(ACME));
        assertThat(List.of(beforeAnyRow, first)).noneMatch(tenants.idOf("acme")::owns);
    }

    @Test
    void aDeletionIsRememberedEvenIfTheTenantHadNoRowAndEvenByANodeThatJumpsAhead() {
        commit(topic("acme.a", 1));
        long deleted = idOfAcme();
        commit(new TenantCommand.Delete("acme", true));

        var lagging = new ClusterState();
        var rows = CatalogImage.EMPTY.rowsWith(CatalogImage.of(state.catalog()).beyond(List.of()));
        lagging.startFrom(state.outline(), Catalog.of(rows.orElseThrow()), ClusterState.Observer.NONE);

        assertThat(lagging.catalog().tenants().idOf("acme").owns(deleted)).isFalse();
        assertThat(lagging.catalog().tenants().all()).isEmpty();
    }

    @Test
    void aNodeThatJumpsAheadNeverShowsATenantItsNamesakesTopic() {
        commit(creation(ACME));
        var lagging = new ClusterState();
        lagging.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        commit(new TenantCommand.Delete("acme", true), creation(ACME), topic("acme.a", 1));

        List<Long> idsBesideTheTopic = new ArrayList<>();
        lagging.advanceTo(
                state.snapshot(),
                (_, _) -> idsBesideTheTopic.add(
                        lagging.catalog().tenants().idOf("acme").value()));

        assertThat(idsBesideTheTopic).containsExactly(idOfAcme());
    }

    @Test
    void aTenantGoesOnlyWithItsTopicsAndANodeThatJumpsAheadForgetsItsLogin() {
        commit(creation(ACME), topic("acme.a", 1), topic("acme2.a", 1));
        var lagging = new ClusterState();
        lagging.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(lagging.catalog().tenants().login("acme")).isNotNull();

        assertThat(commit(new TenantCommand.Delete("acme", false), new TenantCommand.Delete("acme", true)))
                .containsExactly(Code.INVALID, Code.OK);
        lagging.advanceTo(state.snapshot(), ClusterState.Observer.NONE);

        assertThat(lagging.catalog().tenants().login("acme")).isNull();
        assertThat(lagging.catalog().topics()).extracting(Topic::name).containsExactly("acme2.a");
    }

    @Test
    void twoOwnersThatRemoveEachOtherInOneCommitLeaveOne() {
        Login first = new Login("acme", "one");
        Login second = new Login("acme.second", "two");
        commit(new TenantCommand.Create(new Tenant("acme", List.of(first, second), Map.of()), 1));

        assertThat(commit(
                        new TenantCommand.SetVerifier(first, "acme.second", "two", ""),
                        new TenantCommand.SetVerifier(second, "acme", "one", ""),
                        new TenantCommand.SetVerifier(first, "acme", "one", "")))
                .containsExactly(Code.OK, Code.NOT_FOUND, Code.INVALID);
        assertThat(state.catalog().tenants().login("acme")).isEqualTo(first);
    }

    @Test
    void aChangeThatWasWorkedOutFromAnOlderVerifierIsRefused() {
        Login owner = ACME.logins().getFirst();
        commit(new TenantCommand.Create(ACME, 1));

        assertThat(commit(
                        new TenantCommand.SetVerifier(owner, "acme.app", "", "a"),
                        new TenantCommand.SetVerifier(owner, "acme.app", "", "b")))
                .containsExactly(Code.OK, Code.ALREADY_EXISTS);
        assertThat(state.catalog().tenants().login("acme.app")).isEqualTo(new Login("acme.app", "a", false, true));
    }

    @Test
    void anOperatorsNewPasswordLeavesALoginRestricted() {
        commit(new TenantCommand.Create(ACME, 1));

        commit(
                new TenantCommand.SetVerifier(ACME.logins().getFirst(), "acme.app", "", "a"),
                new TenantCommand.PutLogin(new Login("acme.app", "b")));

        assertThat(state.catalog().tenants().login("acme.app")).isEqualTo(new Login("acme.app", "b", false, true));
    }

    @Test
    void aRevokedLoginThatAclsNameComesBackRestrictedUnlessItIsTheTenantsOwnName() {
        Login owner = ACME.logins().getFirst();
        List<Acl> acls = List.of(
                new Acl(2, "a", false, "acme.app", "*", 3, true),
                new Acl(2, "a", false, "acme", "*", 3, true),
                new Acl(2, "a", false, Acl.ANY, "*", 3, true));
        commit(
                new TenantCommand.Create(ACME, 1),
                new TenantCommand.SetVerifier(owner, "acme.app", "", "a"),
                new TenantCommand.ChangeAcls(owner, acls, List.of()));
        commit(new TenantCommand.Revoke("acme.app"), new TenantCommand.Revoke("acme"));

        commit(
                new TenantCommand.PutLogin(new Login("acme.app", "b")),
                new TenantCommand.PutLogin(new Login("acme", "c")),
                new TenantCommand.PutLogin(new Login("acme.2027", "d")));

        Tenants tenants = state.catalog().tenants();
        assertThat(tenants.login("acme.app")).isEqualTo(new Login("acme.app", "b", false, true));
        assertThat(tenants.login("acme")).isEqualTo(new Login("acme", "c"));
        assertThat(tenants.login("acme.2027")).isEqualTo(new Login("acme.2027", "d"));
    }

    @Test
    void aRevokedRestrictedLoginThatNoAclNamesComesBackRestricted() {
        Login owner = ACME.logins().getFirst();
        commit(new TenantCommand.Create(ACME, 1), new TenantCommand.SetVerifier(owner, "acme.app", "", "a"));
        commit(new TenantCommand.Revoke("acme.app"));
        commit(new TenantCommand.SetQuotas("acme", Map.of()), new TenantCommand.SetSuspended("acme", false));

        commit(new TenantCommand.PutLogin(new Login("acme.app", "b")));

        assertThat(state.catalog().tenants().login("acme.app")).isEqualTo(new Login("acme.app", "b", false, true));
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 40"})
    void aLoginWhoseRoleIsNotRememberedIsNotAddedBesideAnAclForAll(boolean isFinalised, int revoked) {
        Login owner = ACME.logins().getFirst();
        List<Acl> forAll = List.of(new Acl(2, "a", false, Acl.ANY, "*", 3, true));
        commit(new TenantCommand.Create(ACME, 1), new TenantCommand.ChangeAcls(owner, forAll, List.of()));
        for (int n = 0; n < revoked; n++) {
            commit(new TenantCommand.SetVerifier(owner, "acme." + n, "", "a"), new TenantCommand.Revoke("acme." + n));
        }
        if (!isFinalised) {
            forgetRoles();
        }

        assertThat(commit(new TenantCommand.PutLogin(new Login("acme.0", "b")), new TenantCommand.PutLogin(owner)))
                .containsExactly(Code.INVALID, Code.OK);
    }

    @ParameterizedTest
    @CsvSource({"false, INVALID", "true, OK"})
    void aLoginThatWasRevokedBeforeTheFinalisationDoesNotReturnAsAnOwner(boolean wasFinalised, Code ofUnknownLabel) {
        Login owner = ACME.logins().getFirst();
        List<Acl> forAll = List.of(new Acl(2, "a", false, Acl.ANY, "*", 3, true));
        commit(new TenantCommand.Create(ACME, 1), new TenantCommand.ChangeAcls(owner, forAll, List.of()));
        commit(new TenantCommand.SetVerifier(owner, "acme.app", "", "a"), new TenantCommand.Revoke("acme.app"));
        if (!wasFinalised) {
            forgetRoles();
        }

        List<Code> codes = commit(
                new TenantCommand.PutLogin(new Login("acme.app", "b")),
                new TenantCommand.PutLogin(new Login("acme.2027", "b")),
                new TenantCommand.PutLogin(new Login("acme.2028", "b"), true));

        assertThat(state.catalog().tenants().login("acme.app")).isNotEqualTo(new Login("acme.app", "b"));
        assertThat(codes).containsExactly(ofUnknownLabel, ofUnknownLabel, Code.OK);
    }

    /** Leaves the row as cluster version 1 wrote it. */
    private void forgetRoles() {
        var old = new Change.PutTenant(ACME.withId(state.catalog().tenants().idOf("acme")));
        state.apply(new ChangeSet(state.version() + 1, List.of(old)), ClusterState.Observer.NONE);
    }

    @Test
    void aclsAddUpWithinACommitSurviveASnapshotAndGoWithTheirTenant() {
        Login owner = ACME.logins().getFirst();
        Acl read = new Acl(2, "a", false, "*", "*", 3, true);
        Acl write = new Acl(2, "a", false, "*", "*", 4, true);
        var copy = new ClusterState();
        commit(
                new TenantCommand.Create(ACME, 1),
                new TenantCommand.ChangeAcls(owner, List.of(read), List.of()),
                new TenantCommand.ChangeAcls(owner, List.of(write), List.of()));
        copy.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(copy.catalog().tenants().aclRows()).flatMap(TenantAcls::acls).containsExactly(read, write);

        assertThat(commit(
                        new TenantCommand.Delete("acme", false),
                        new TenantCommand.Create(new Tenant("acme", List.of(new Login("acme", "next")), Map.of()), 400),
                        new TenantCommand.ChangeAcls(owner, List.of(read), List.of())))
                .containsExactly(Code.OK, Code.OK, Code.NOT_FOUND);
        copy.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(state.catalog().tenants().aclRows()).isEmpty();
        assertThat(copy.catalog().tenants().aclRows()).isEmpty();
    }

    @Test
    void groupSettingsAddUpWithinACommitSurviveASnapshotAndGoWithTheirTenant() {
        var copy = new ClusterState();
        commit(new TenantCommand.Create(ACME, 400));
        long id = state.catalog().tenants().idOf("acme").value();
        commit(
                new AdminCommand.ConfigureGroup("acme.workers", id, Map.of("a", "1", "b", "2"), List.of()),
                new AdminCommand.ConfigureGroup("acme.workers", id, Map.of("c", "3"), List.of("a")));
        copy.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(copy.catalog().groups().of("acme.workers").values()).isEqualTo(Map.of("b", "2", "c", "3"));
        assertThat(CatalogImage.EMPTY
                        .rowsWith(CatalogImage.of(state.catalog()).beyond(List.of()))
                        .orElseThrow()
                        .groups())
                .isEqualTo(copy.catalog().groups().rows());

        assertThat(commit(
                        new TenantCommand.Delete("acme", false),
                        new AdminCommand.ConfigureGroup("acme.late", id, Map.of("a", "1"), List.of())))
                .containsExactly(Code.OK, Code.NOT_FOUND);
        copy.advanceTo(state.snapshot(), ClusterState.Observer.NONE);
        assertThat(copy.catalog().groups().rows()).isEmpty();
    }

    @Test
    void tenantAtItsQuotaOfGroupsCanChangeSettingsButConfigureNoFurtherGroup() {
        commit(new TenantCommand.Create(ACME, 400), new TenantCommand.SetQuotas("acme", Map.of(Quota.GROUPS, 1L)));
        assertThat(commit(
                        new AdminCommand.ConfigureGroup("acme.one", TenantId.NONE, Map.of("a", "1"), List.of()),
                        new AdminCommand.ConfigureGroup("acme.two", TenantId.NONE, Map.of("a", "1"), List.of()),
                        new AdminCommand.ConfigureGroup("acme.one", TenantId.NONE, Map.of("a", "2"), List.of()),
                        new AdminCommand.ConfigureGroup("acme.one", TenantId.NONE, Map.of(), List.of("a")),
                        new AdminCommand.ConfigureGroup("acme.two", TenantId.NONE, Map.of("a", "1"), List.of())))
                .containsExactly(Code.OK, Code.OVER_QUOTA, Code.OK, Code.OK, Code.OK);
    }
}
