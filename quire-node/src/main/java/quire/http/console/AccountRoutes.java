package quire.http.console;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;
import quire.http.HttpAuthenticator;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.admin.NodeSurvey;
import quire.http.bills.UsageRoutes;
import quire.http.client.BillQuery;
import quire.http.inventory.Inventory;
import quire.http.inventory.TenantInventories;
import quire.http.metrics.TenantMetrics;
import quire.http.report.HourlyReport;
import quire.http.report.TenantReport;
import quire.kafka.Caller;
import quire.kafka.quota.RecentRefusals;
import quire.model.metadata.Login;
import quire.security.AccessKeys;
import quire.security.Tls;

/** What a tenant may know of itself, and an operator of any. Calls block. */
public record AccountRoutes(NodeView node, UsageRoutes usage, TenantInventories inventories, LargeReads largeScrapes) {
    private static final int REFUSALS_SHOWN = 50;

    public AccountRoutes(NodeView node, UsageRoutes usage) {
        this(
                node,
                usage,
                new TenantInventories(
                        () -> node.broker().cluster().catalog().tenants(),
                        tenant -> Inventory.take(node, tenant, Caller.ANYONE),
                        () -> Inventory.take(node, null, Caller.ANYONE),
                        System::nanoTime),
                new LargeReads(1, "fetching many metrics"));
    }

    /**
     * @param tenant null for an operator, and for everybody while authentication is off
     * @param namePrefix what a tenant's login must begin its names with
     */
    record Identity(
            @Nullable String login,
            @Nullable String tenant,
            boolean restricted,
            @Nullable String namePrefix) {}

    public Response identity(Request request) {
        HttpAuthenticator.Pass pass = request.pass();
        return Response.json(new Identity(
                pass.login() == null ? null : pass.name(),
                pass.caller().tenant(),
                !pass.caller().mayDoAnything(),
                pass.caller().tenant() instanceof String tenant ? namePrefixOf(tenant, pass.caller()) : null));
    }

    private static String namePrefixOf(String tenant, Caller caller) {
        return caller.mayName(caller.namespace().toFull("name")) ? "" : tenant + ".";
    }

    /** It takes the rights that logins and quotas take on the Kafka port. */
    public Response describe(Request request) {
        return Response.json(TenantReport.of(
                tenantOf(request, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS), node.syncedCatalog()));
    }

    /** It takes the right that usage does. */
    public Response use(Request request) {
        return Response.json(
                new QuotaSurvey(node, requireKnown(tenantOf(request, AclOperation.DESCRIBE_CONFIGS))).ofCluster());
    }

    public Response metrics(Request request) {
        String tenant = requireKnown(tenantOf(request));
        // A right may just have been taken away.
        var _ = node.syncedCatalog();
        try (LargeReads.Turn turn = largeScrapes.turnFor(request.pass().caller().tenant())) {
            return TenantMetrics.scrape(
                    inventories.covering(tenant), tenant, request.pass().caller(), turn::take);
        }
    }

    /** Without the bills of earlier tenants of that name. */
    public Response bills(Request request) {
        String tenant = tenantOf(request, AclOperation.DESCRIBE_CONFIGS);
        HourlyReport report = usage.bills(BillQuery.of(request));
        var bills = report.bills().stream()
                .filter(bill -> bill.tenant().equals(tenant))
                .toList();
        if (bills.isEmpty()) {
            // A deleted tenant may have some.
            requireKnown(tenant);
        }
        return Response.json(new HourlyReport(report.from(), bills, report.gaps()));
    }

    /** A restricted login sees only its own, since others' name what it may not describe. */
    public Response refusals(Request request) {
        String tenant = requireKnown(tenantOf(request));
        Caller caller = request.pass().caller();
        long id = node.broker().cluster().catalog().tenants().idOf(tenant).value();
        return Response.json(new NodeSurvey(node, Duration.ofSeconds(3))
                        .askAll(() -> node.accounts().refusals.of(tenant, id), other -> other.refusals(tenant, id))
                        .values()
                        .stream()
                        .flatMap(List::stream)
                        .filter(each -> caller.rights() == null
                                || each.cause().login().equals(request.pass().name()))
                        .collect(Collectors.toMap(
                                RecentRefusals.Repeated::cause, each -> each, RecentRefusals.Repeated::plus))
                        .values()
                        .stream()
                        .sorted(Comparator.comparingLong(RecentRefusals.Repeated::lastMillis)
                                .reversed())
                        .limit(REFUSALS_SHOWN)
                        .map(each -> each.namedIn(caller.namespace()))
                        .toList());
    }

    /** For that login, its tenant's owners and operators. It changes nothing, but only a POST is kept from read-only operators. */
    public Response accessKey(Request request) {
        String name = request.text("name");
        Caller caller = request.pass().caller();
        if (!(node.tls() instanceof Tls tls)) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "authentication is off, so use the tenant's name as the key's id, and any secret");
        }
        Login login = node.syncedCatalog().tenants().login(name);
        boolean isOwner = caller.mayDoAnything() && Login.tenantOf(name).equals(caller.tenant());
        if (caller.isRevoked()
                || !caller.isCurrent()
                || !(caller.isUnrestricted()
                        || isOwner
                        || name.equals(request.pass().name()))) {
            throw new ApiException(
                    ApiException.FORBIDDEN, "a login's key is only for that login, its tenant's owners and operators");
        }
        if (login == null) {
            throw new ApiException(ApiException.NOT_FOUND, "no tenant has the login " + name);
        }
        AccessKeys keys = tls.folder().accessKeys();
        if (!keys.areOn()) {
            throw new ApiException(ApiException.CONFLICT, keys.whyOff());
        }
        request.pass().audit("ShowAccessKey " + name, "done");
        return Response.json(keys.of(login));
    }

    /** Zeros would hide an operator's typo. While authentication is off, any name is a tenant's. */
    private String requireKnown(String tenant) {
        if (node.tls() != null
                && !TenantReport.exists(tenant, node.broker().cluster().catalog())) {
            TenantReport.requireExisting(tenant, node.syncedCatalog());
        }
        return tenant;
    }

    private static String tenantOf(Request request, AclOperation... needed) {
        Caller caller = request.pass().caller();
        String tenant = caller.tenant() instanceof String own ? request.text("tenant", own) : request.text("tenant");
        if (!caller.isUnrestricted() && !tenant.equals(caller.tenant())) {
            throw new ApiException(ApiException.FORBIDDEN, "a tenant may ask only about itself");
        }
        for (AclOperation operation : needed) {
            if (!caller.mayOnCluster(operation)) {
                throw new ApiException(
                        ApiException.FORBIDDEN, "no ACL allows this login " + operation + " on the cluster");
            }
        }
        return tenant;
    }
}
