package quire.http;

import static quire.model.WatchedFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.broker.ServingState;
import quire.http.admin.BucketRoutes;
import quire.http.admin.OperatorCommands;
import quire.http.admin.OperatorMove;
import quire.http.admin.PieceSurvey;
import quire.http.admin.TenantRoutes;
import quire.http.bills.UsageRoutes;
import quire.http.client.BillQuery;
import quire.http.client.ControllerList;
import quire.http.console.AccountRoutes;
import quire.http.console.CallerClients;
import quire.http.console.ClientRoutes;
import quire.http.console.ListRoutes;
import quire.http.console.QuotaSurvey;
import quire.http.console.SetupRoutes;
import quire.http.health.ClusterSurvey;
import quire.http.health.Diagnosis;
import quire.http.health.HealthChecks;
import quire.http.health.StopCheck;
import quire.http.health.StrayNodes;
import quire.http.inventory.Inventory;
import quire.http.inventory.InventoryShare;
import quire.http.inventory.SharedAnswer;
import quire.http.metrics.Metrics;
import quire.http.report.CatalogReport;
import quire.http.report.ClusterReport;
import quire.http.report.DoorReport;
import quire.http.report.ForkReport;
import quire.http.report.NodeStatusReport;
import quire.http.report.UpgradeReport;
import quire.kafka.Caller;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Login;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;

/** Every URL. docs/reference/http.md describes them. */
final class HttpRoutes {
    private static final int SLOW_REQUESTS_AT_ONCE = 32;

    /** Enough for all the surveys of 48 nodes, so that those needn't ask again. */
    private static final int REPORTS_AT_ONCE = 192;

    private static final int SURVEYS_AT_ONCE = 4;

    /** Of other nodes' lists and bills. Tenants cause them, so they must take no room from reports. */
    private static final int SHARES_AT_ONCE = 64;

    private final RouteTable table = new RouteTable(request -> completedFuture(ConsoleFiles.serve(request)));
    private final NodeView node;
    private final HealthChecks health;
    private final OperatorCommands orders;
    private final TenantRoutes tenants;
    private final BucketRoutes bucket;
    private final UsageRoutes usage;
    private final SharedAnswer<Inventory> inventory;
    private final ListRoutes lists;
    private final ClientRoutes clients;
    private final SetupRoutes setup;
    private final AccountRoutes account;
    private final Semaphore tenantsRequests = new Semaphore(TenantAdmission.MOST_AT_ONCE);
    private final Semaphore shares = new Semaphore(SHARES_AT_ONCE);
    private final Semaphore slowRequests = new Semaphore(SLOW_REQUESTS_AT_ONCE);
    private final Semaphore reports = new Semaphore(REPORTS_AT_ONCE);
    private final Semaphore surveys = new Semaphore(SURVEYS_AT_ONCE, true);

    private final LongSupplier unsentBytes;

    /** @param unsentBytes of the port's answers */
    HttpRoutes(NodeView node, LongSupplier unsentBytes) {
        this.unsentBytes = unsentBytes;
        this.node = node;
        this.health = new HealthChecks(() -> NodeStatusReport.brief(node));
        this.orders = new OperatorCommands(node);
        this.tenants = new TenantRoutes(node, orders);
        this.bucket = new BucketRoutes(node);
        this.usage = new UsageRoutes(node);
        this.inventory = new SharedAnswer<>(Duration.ofSeconds(1), () -> Inventory.take(node, null, Caller.ANYONE));
        this.lists = new ListRoutes(node, inventory);
        var kafka = new CallerClients(node, inventory);
        this.clients = new ClientRoutes(node, kafka);
        this.setup = new SetupRoutes(node, kafka);
        this.account = new AccountRoutes(node, usage);
        addNodeRoutes();
        addConsoleRoutes();
        addOperatorRoutes();
        addBucketRoutes();
        addTenantRoutes();
    }

    /** Called on the port's one thread, which health checks must always find free. */
    CompletableFuture<Response> answer(Request request) {
        if (!request.method().equals("POST") || !request.pass().caller().isUnrestricted()) {
            return table.answer(request);
        }
        // An operator's order may be refused before it gets to where its outcome is recorded.
        return completedFuture(request).thenCompose(table::answer).whenComplete((_, failure) -> {
            if (failure != null) {
                request.pass()
                        .audit(
                                request.path() + " " + request.parameters(),
                                "refused: "
                                        + Objects.requireNonNullElse(failure.getCause(), failure)
                                                .getMessage());
            }
        });
    }

    private void addNodeRoutes() {
        // Other people's probes may add parameters, and a refusal would take the node out of service.
        table.add("GET /health/live?*", _ -> health.report().thenApply(_ -> Response.text(Response.OK, "live")));
        table.add(
                "GET /health/serving?*",
                _ -> node.broker().cluster().topology().isWithheld(node.broker().nodeId())
                        ? WatchedFuture.completedFuture(Response.text(
                                ApiException.UNAVAILABLE, "this node " + NodeCondition.EXPIRED_CERTIFICATE.phrase()))
                        : health.report()
                                .thenApply(report -> serving(report.engine().standing())));
        table.add("GET /health/ready?*", _ -> health.report().thenApply(HttpRoutes::readiness));
        table.add(
                "GET /metrics?*",
                _ -> slowly(() -> Metrics.scrape(report(), node, inventory, unsentBytes.getAsLong())));
        table.add(
                "GET /api/node?links",
                request -> within(reports, () -> Response.json(NodeStatusReport.take(node, request.flag("links")))));
        table.add("GET /api/cluster", _ -> surveying(() -> Response.json(cluster())));
        table.add(
                "GET /api/door?unless",
                request -> within(
                        reports,
                        () -> Response.json(
                                DoorReport.awaitChange(node, request.has("unless") ? request.text("unless") : ""))));
        table.add(
                "GET /api/safe-to-stop?node",
                request -> surveying(() -> Response.json(safeToStop(request.number("node")))));
        table.add("GET /api/stray-nodes", _ -> surveying(() -> Response.json(StrayNodes.find(node))));
    }

    private void addConsoleRoutes() {
        table.add("GET /api/session", forConsole(account::identity));
        table.add(
                HttpAuthenticator.LOG_IN,
                request -> completedFuture(
                        Response.json(Map.of("token", request.pass().session()))));
        table.add(HttpAuthenticator.LOG_OUT, _ -> completedFuture(Response.json(true)));
        table.add("GET /api/search?q&tenant", forConsole(lists::search));
        table.add("GET /api/list/tenants?q&tenant&topic&page&sort", forConsole(lists::tenants));
        table.add("GET /api/list/topics?q&tenant&topic&page&sort", forConsole(lists::topics));
        table.add("GET /api/list/groups?q&tenant&topic&page&sort", forConsole(lists::groups));
        table.add("GET /api/list/queues?q&tenant&topic&page&sort", forConsole(lists::queues));
        table.add("GET /api/topic?name&page", forConsole(clients::topic));
        table.add("GET /api/topic/messages?name&partition&from&past&q", forConsole(clients::messages));
        table.add("GET /api/group?name&page&sort", forConsole(clients::group));
        table.add("POST /api/group/seek?name&to&topic&partition&back-only&dry-run", forConsole(clients::seek));
        table.add("GET /api/queue?name&page&sort", forConsole(clients::queue));
        table.add("POST /api/queue/redrive?name&count&dry-run", forConsole(clients::redrive));
        table.add("POST /api/topic/create?name&partitions", forConsole(setup::createTopic));
        table.add("POST /api/queue/create?name&topic&partitions", forConsole(setup::createQueue));
        table.addWithBody("POST /api/topic/send?name", forConsole(setup::send));
        table.add("GET /api/connection", forConsole(setup::connection));
        table.add("GET /api/account/use?tenant", forConsole(account::use));
        table.add("GET /api/account?tenant", forConsole(account::describe));
        table.add("GET /api/account/bills?tenant&from&to", forConsole(account::bills));
        table.add("GET /api/account/refusals?tenant", forConsole(account::refusals));
        table.add("GET /api/metrics?tenant", forConsole(account::metrics));
        table.add("POST /api/access-key?name", forConsole(account::accessKey));
        table.add(
                "GET /api/node/inventory?tenant",
                request -> within(
                        shares,
                        () -> Response.bytes(
                                InventoryShare.of(node, request.has("tenant") ? request.text("tenant") : null)
                                        .encode())));
        table.add(
                "GET /api/node/use?tenant",
                request -> within(
                        shares, () -> Response.json(new QuotaSurvey(node, request.text("tenant")).ofThisNode())));
        table.add(
                "GET /api/node/refusals?tenant&id",
                request -> within(
                        shares,
                        () -> Response.json(
                                node.accounts().refusals.of(request.text("tenant"), request.longNumber("id")))));
    }

    private void addOperatorRoutes() {
        table.add(
                "GET /api/topic/pieces?name",
                request -> slowly(
                        () -> Response.json(new PieceSurvey(node).ofCluster(node.syncedTopic(request.text("name"))))));
        table.add(
                "GET /api/node/pieces?topic",
                request -> slowly(() -> Response.json(new PieceSurvey(node).ofThisNode(request.longNumber("topic")))));
        table.add(
                "GET /api/node/settings",
                _ -> slowly(() -> Response.json(node.liveSettings().values())));
        table.add("POST /api/node/settings?*", request -> slowly(() -> changeSettings(request)));
        table.add("GET /api/node/holdings", _ -> slowly(() -> Response.json(node.holdings())));
        table.add("GET /api/node/catalog", _ -> slowly(() -> Response.json(CatalogReport.ofNode(node))));
        table.add("GET /api/controller/catalog", _ -> slowly(() -> Response.json(CatalogReport.ofController(node))));
        table.add("GET /api/controller/forks", _ -> slowly(() -> Response.json(ForkReport.of(node.undecidedForks()))));
        table.add("POST /api/controller/keep-side?side&digest&partition", request -> slowly(() -> keepSide(request)));
        table.add(
                "POST /api/topic/move?name&partition&journal&node&dry-run",
                request -> slowly(() -> Response.json(OperatorMove.serve(node, request))));
        table.add("GET /api/upgrade", _ -> slowly(() -> Response.json(UpgradeReport.of(node.broker()))));
        table.add("POST /api/upgrade/finalize", request -> orders.give(request, new AdminCommand.FinaliseUpgrade()));
        table.add(
                "POST /api/duty?node&duty",
                request -> orders.give(request, new AdminCommand.SetDuty(request.number("node"), duty(request))));
        table.add(
                "POST /api/node/lost?node",
                request -> orders.give(request, new AdminCommand.DeclareLost(request.number("node"))));
        table.add(
                "POST /api/node/reset-capacity?node",
                request -> orders.give(request, new AdminCommand.ResetCapacity(request.number("node"))));
        table.add("POST /api/node/trust-copies", request -> orders.give(request, new AdminCommand.TrustCopies()));
        table.add(
                "POST /api/controller/set?nodes",
                request -> orders.give(
                        request, new AdminCommand.SetControllers(ControllerList.parse(request.text("nodes")))));
        table.add(
                "POST /api/journal/accept-loss?journal",
                request -> orders.give(request, new AdminCommand.AcceptLoss(request.number("journal"))));
        table.add("POST /api/node/give-up-archives?journal", request -> slowly(() -> giveUpArchives(request)));
        table.add(
                "POST /api/controller/accept-loss?cluster-id", request -> slowly(() -> acceptControllerLoss(request)));
    }

    private void addBucketRoutes() {
        table.add("GET /api/node/tier", _ -> slowly(bucket::status));
        table.add("GET /api/node/tier/verify?journal&from&quick", request -> slowly(() -> bucket.verify(request)));
        table.add(
                "POST /api/tier/resume-deletion", request -> orders.give(request, new AdminCommand.ResumeDeletions()));
        table.add("POST /api/tier/take-over?stopped", request -> slowly(() -> bucket.takeOver(request)));
        table.add(
                "POST /api/restore?prefix&as-of&accept-missing", request -> slowly(() -> bucket.startRestore(request)));
        table.add("GET /api/restore", _ -> slowly(bucket::restoreProgress));
    }

    private void addTenantRoutes() {
        table.add("GET /api/tenants", _ -> slowly(tenants::list));
        table.add("GET /api/tenant?name", request -> slowly(() -> tenants.describe(request)));
        table.add("GET /api/usage?tenant", request -> slowly(() -> usage.totals(request)));
        table.add("POST /api/usage/save", _ -> slowly(usage::save));
        table.add(
                "GET /api/bills?tenant&part&from&to",
                request -> slowly(() -> Response.json(usage.bills(BillQuery.of(request)))));
        table.add(
                "GET /api/node/bills?tenant&part&from&to",
                request -> within(shares, () -> Response.json(usage.billsFromArchive(BillQuery.of(request)))));
        table.add("GET /api/node/ledgers?tenant&part&from&to", request -> within(shares, () -> usage.ledgers(request)));
        table.addWithBody("POST /api/tenants?adopt-topics", request -> slowly(() -> tenants.create(request)));
        table.add(
                "POST /api/tenant/delete?name&with-topics",
                request -> slowly(() -> orders.revoke(request, request.text("name"), () -> tenants.delete(request))));
        table.add(
                "POST /api/tenant/suspend?name",
                request -> orders.give(request, TenantRoutes.setSuspended(request, true)));
        table.add(
                "POST /api/tenant/resume?name",
                request -> orders.give(request, TenantRoutes.setSuspended(request, false)));
        table.addWithBody(
                "POST /api/login?new",
                request -> slowly(
                        () -> orders.give(request, tenants.putLogin(request)).join()));
        table.add(
                "POST /api/login/revoke?name",
                request -> slowly(() ->
                        orders.revoke(request, Login.tenantOf(request.text("name")), () -> tenants.revoke(request))));
        table.add("POST /api/quotas?*", request -> orders.give(request, TenantRoutes.setQuotas(request)));
    }

    private CompletableFuture<Response> slowly(Supplier<Response> work) {
        return within(slowRequests, work);
    }

    private RouteTable.Handler forConsole(Function<Request, Response> work) {
        return request -> within(request.pass().caller().isUnrestricted() ? slowRequests : tenantsRequests, () -> {
            try {
                if (request.pass().caller().tenant() != null && node.broker().hasJustWoken()) {
                    var _ = node.syncedCatalog();
                }
                return work.apply(request);
            } catch (ApiException e) {
                throw e.withoutCommands();
            }
        });
    }

    private CompletableFuture<Response> surveying(Supplier<Response> work) {
        return slowly(() -> {
            surveys.acquireUninterruptibly();
            try {
                return work.get();
            } finally {
                surveys.release();
            }
        });
    }

    private static CompletableFuture<Response> within(Semaphore slots, Supplier<Response> work) {
        if (!slots.tryAcquire()) {
            throw ApiException.busy();
        }
        return WatchedFuture.supplyAsync(work, Thread::startVirtualThread).whenComplete((_, _) -> slots.release());
    }

    /** A front door resets the clients of a node that fails this, so it fails only if the node turns them away itself. */
    static Response serving(ServingState state) {
        return state.admitsClients()
                ? Response.text(Response.OK, "serving")
                : Response.text(ApiException.UNAVAILABLE, state.name().toLowerCase(Locale.ROOT));
    }

    private static Response readiness(NodeStatusReport report) {
        return report.notReady().isEmpty()
                ? Response.text(Response.OK, "ready")
                : Response.text(ApiException.UNAVAILABLE, String.join("\n", report.notReady()));
    }

    private NodeStatusReport report() {
        return NodeStatusReport.brief(node).join();
    }

    private ClusterReport cluster() {
        return Diagnosis.of(
                ClusterSurvey.take(node, true),
                node.broker().cluster().catalog(),
                node.broker().nodeId());
    }

    private StopCheck safeToStop(int id) {
        ClusterSurvey survey = ClusterSurvey.take(node, true);
        if (survey.current() && !survey.addresses().containsKey(id)) {
            throw new ApiException(ApiException.NOT_FOUND, "there is no node " + id);
        }
        return StopCheck.of(id, survey, survey.current());
    }

    private static NodeInfo.Duty duty(Request request) {
        try {
            return NodeInfo.Duty.valueOf(request.text("duty").toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new ApiException(ApiException.BAD_REQUEST, "duty must be one of " + List.of(NodeInfo.Duty.values()));
        }
    }

    private Response changeSettings(Request request) {
        var changes = new TreeMap<String, String>();
        request.parameters().keySet().forEach(key -> changes.put(key, request.text(key)));
        node.liveSettings().change(changes);
        request.pass().audit("ChangeSettings " + changes, "done");
        return Response.json(node.liveSettings().values());
    }

    private Response giveUpArchives(Request request) {
        int journal = request.number("journal");
        if (!node.giveUpDamagedArchives(journal)) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "node %d doesn't lead journal %d, or has no archive there that is damaged beyond mending; nothing was done"
                            .formatted(node.broker().nodeId(), journal));
        }
        request.pass().audit("GiveUpArchives " + journal, "done");
        return Response.text(Response.OK, "done");
    }

    private Response acceptControllerLoss(Request request) {
        NodeStatusReport self = report();
        if (self.quorum() == null || self.mayVote()) {
            throw new ApiException(
                    ApiException.CONFLICT, "node " + self.id() + " is not a controller that waits to vote");
        }
        if (!self.quorum().needsOperator() && node.broker().sync().join()) {
            throw new ApiException(ApiException.CONFLICT, "a controller is at work, so there is no loss to accept");
        }
        request.requireCaller();
        long takeOver = request.has("cluster-id") ? request.longNumber("cluster-id") : 0;
        if (!node.acceptControllerLoss(takeOver)) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    takeOver == 0
                            ? "controller " + self.id()
                                    + " is still starting, or its cluster has controllers elsewhere; see `quire controller list`"
                            : "cluster " + takeOver
                                    + " is not the controllers' own, nor one that they could take over; see `quire controller list`");
        }
        request.pass().audit("AcceptControllerLoss", "done");
        return Response.text(Response.OK, "done");
    }

    private Response keepSide(Request request) {
        ForkReport report = ForkReport.of(node.undecidedForks());
        if (request.longNumber("digest") != report.digest()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "the forks have changed since they were shown, or another controller has taken over; look again");
        }
        String partition = request.has("partition") ? request.text("partition") : null;
        node.keep(report.sides(request.number("side"), partition));
        request.pass().audit("KeepSide " + request.parameters(), "done");
        return Response.text(Response.OK, "done");
    }
}
