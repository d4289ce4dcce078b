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
import quire.http.console.ClientRoutes;
import quire.http.console.ListRoutes;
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

    private final NodeView node;
    private final HealthChecks health;
    private final OperatorCommands orders;
    private final TenantRoutes tenants;
    private final BucketRoutes bucket;
    private final UsageRoutes usage;
    private final SharedAnswer<Inventory> inventory;
    private final ListRoutes lists;
    private final ClientRoutes clients;
    private final AccountRoutes account;
    private final Semaphore tenantsRequests = new Semaphore(TenantAdmission.MOST_AT_ONCE);
    private final Semaphore shares = new Semaphore(SHARES_AT_ONCE);
    private final Semaphore slowRequests = new Semaphore(SLOW_REQUESTS_AT_ONCE);
    private final Semaphore reports = new Semaphore(REPORTS_AT_ONCE);
    private final Semaphore surveys = new Semaphore(SURVEYS_AT_ONCE, true);

    HttpRoutes(NodeView node) {
        this.node = node;
        this.health = new HealthChecks(() -> NodeStatusReport.brief(node));
        this.orders = new OperatorCommands(node);
        this.tenants = new TenantRoutes(node, orders);
        this.bucket = new BucketRoutes(node);
        this.usage = new UsageRoutes(node);
        this.inventory = new SharedAnswer<>(Duration.ofSeconds(1), () -> Inventory.take(node, null, Caller.ANYONE));
        this.lists = new ListRoutes(node, inventory);
        this.clients = new ClientRoutes(node, inventory);
        this.account = new AccountRoutes(node, usage);
    }

    /** Called on the port's one thread, which health checks must always find free. */
    CompletableFuture<Response> answer(Request request) {
        if (!request.method().equals("POST") || !request.pass().caller().isUnrestricted()) {
            return route(request);
        }
        // An operator's order may be refused before it gets to where its outcome is recorded.
        return completedFuture(request).thenCompose(this::route).whenComplete((_, failure) -> {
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

    private CompletableFuture<Response> route(Request request) {
        return switch (request.method() + " " + request.path()) {
            case "GET /health/live" -> health.report().thenApply(_ -> Response.text(Response.OK, "live"));
            case "GET /health/serving" ->
                node.broker().cluster().topology().isWithheld(node.broker().nodeId())
                        ? WatchedFuture.completedFuture(Response.text(
                                ApiException.UNAVAILABLE, "this node " + NodeCondition.EXPIRED_CERTIFICATE.phrase()))
                        : health.report()
                                .thenApply(report -> serving(report.engine().standing()));
            case "GET /health/ready" -> health.report().thenApply(HttpRoutes::readiness);
            case "GET /metrics" -> slowly(() -> Metrics.scrape(report(), node, inventory));
            case "GET /api/node" ->
                within(reports, () -> Response.json(NodeStatusReport.take(node, request.flag("links"))));
            case "GET /api/cluster" -> surveying(() -> Response.json(cluster()));
            case "GET /api/door" ->
                within(
                        reports,
                        () -> Response.json(
                                DoorReport.awaitChange(node, request.has("unless") ? request.text("unless") : "")));
            case "GET /api/safe-to-stop" -> surveying(() -> Response.json(safeToStop(request.number("node"))));
            case "GET /api/stray-nodes" -> surveying(() -> Response.json(StrayNodes.find(node)));
            case "GET /api/session" -> forConsole(request, account::identity);
            case HttpAuthenticator.LOG_IN ->
                completedFuture(Response.json(Map.of("token", request.pass().session())));
            case HttpAuthenticator.LOG_OUT -> completedFuture(Response.json(true));
            case "GET /api/search" -> forConsole(request, lists::search);
            case "GET /api/list/tenants" -> forConsole(request, lists::tenants);
            case "GET /api/list/topics" -> forConsole(request, lists::topics);
            case "GET /api/list/groups" -> forConsole(request, lists::groups);
            case "GET /api/list/queues" -> forConsole(request, lists::queues);
            case "GET /api/topic" -> forConsole(request, clients::topic);
            case "GET /api/topic/messages" -> forConsole(request, clients::messages);
            case "GET /api/group" -> forConsole(request, clients::group);
            case "POST /api/group/seek" -> forConsole(request, clients::seek);
            case "GET /api/queue" -> forConsole(request, clients::queue);
            case "POST /api/queue/redrive" -> forConsole(request, clients::redrive);
            case "GET /api/account" -> forConsole(request, account::describe);
            case "GET /api/account/bills" -> forConsole(request, account::bills);
            case "GET /api/account/refusals" -> forConsole(request, account::refusals);
            case "GET /api/node/inventory" ->
                within(
                        shares,
                        () -> Response.bytes(
                                InventoryShare.of(node, request.has("tenant") ? request.text("tenant") : null)
                                        .encode()));
            case "GET /api/node/refusals" ->
                within(
                        shares,
                        () -> Response.json(
                                node.accounts().refusals.of(request.text("tenant"), request.longNumber("id"))));
            case "GET /api/topic/pieces" ->
                slowly(() -> Response.json(new PieceSurvey(node).ofCluster(node.syncedTopic(request.text("name")))));
            case "GET /api/node/pieces" ->
                slowly(() -> Response.json(new PieceSurvey(node).ofThisNode(request.longNumber("topic"))));
            case "GET /api/node/settings" ->
                slowly(() -> Response.json(node.liveSettings().values()));
            case "POST /api/node/settings" -> slowly(() -> changeSettings(request));
            case "GET /api/node/holdings" -> slowly(() -> Response.json(node.holdings()));
            case "GET /api/node/catalog" -> slowly(() -> Response.json(CatalogReport.ofNode(node)));
            case "GET /api/controller/catalog" -> slowly(() -> Response.json(CatalogReport.ofController(node)));
            case "GET /api/controller/forks" -> slowly(() -> Response.json(ForkReport.of(node.undecidedForks())));
            case "POST /api/controller/keep-side" -> slowly(() -> keepSide(request));
            case "POST /api/topic/move" -> slowly(() -> Response.json(OperatorMove.serve(node, request)));

            case "GET /api/upgrade" -> slowly(() -> Response.json(UpgradeReport.of(node.broker())));
            case "POST /api/upgrade/finalize" -> orders.give(request, new AdminCommand.FinaliseUpgrade());
            case "POST /api/duty" ->
                orders.give(request, new AdminCommand.SetDuty(request.number("node"), duty(request)));
            case "POST /api/node/lost" -> orders.give(request, new AdminCommand.DeclareLost(request.number("node")));
            case "POST /api/node/trust-copies" -> orders.give(request, new AdminCommand.TrustCopies());
            case "POST /api/controller/set" ->
                orders.give(request, new AdminCommand.SetControllers(ControllerList.parse(request.text("nodes"))));
            case "POST /api/journal/accept-loss" ->
                orders.give(request, new AdminCommand.AcceptLoss(request.number("journal")));
            case "POST /api/node/give-up-archives" -> slowly(() -> giveUpArchives(request));
            case "POST /api/controller/accept-loss" -> slowly(() -> acceptControllerLoss(request));
            case "GET /api/node/tier" -> slowly(bucket::status);
            case "GET /api/node/tier/verify" -> slowly(() -> bucket.verify(request));
            case "POST /api/tier/resume-deletion" -> orders.give(request, new AdminCommand.ResumeDeletions());
            case "POST /api/tier/take-over" -> slowly(() -> bucket.takeOver(request));
            case "POST /api/restore" -> slowly(() -> bucket.startRestore(request));
            case "GET /api/restore" -> slowly(bucket::restoreProgress);
            case "GET /api/tenants" -> slowly(tenants::list);
            case "GET /api/tenant" -> slowly(() -> tenants.describe(request));
            case "GET /api/usage" -> slowly(() -> usage.totals(request));
            case "POST /api/usage/save" -> slowly(usage::save);
            case "GET /api/bills" -> slowly(() -> Response.json(usage.bills(BillQuery.of(request))));
            case "GET /api/node/bills" ->
                within(shares, () -> Response.json(usage.billsFromArchive(BillQuery.of(request))));
            case "GET /api/node/ledgers" -> within(shares, () -> usage.ledgers(request));
            case "POST /api/tenants" -> slowly(() -> tenants.create(request));
            case "POST /api/tenant/delete" ->
                slowly(() -> orders.revoke(request, request.text("name"), () -> tenants.delete(request)));
            case "POST /api/tenant/suspend" -> orders.give(request, TenantRoutes.setSuspended(request, true));
            case "POST /api/tenant/resume" -> orders.give(request, TenantRoutes.setSuspended(request, false));
            case "POST /api/login" ->
                slowly(() -> orders.give(request, tenants.putLogin(request)).join());
            case "POST /api/login/revoke" ->
                slowly(() ->
                        orders.revoke(request, Login.tenantOf(request.text("name")), () -> tenants.revoke(request)));
            case "POST /api/quotas" -> orders.give(request, TenantRoutes.setQuotas(request));
            default -> completedFuture(ConsoleFiles.serve(request));
        };
    }

    private CompletableFuture<Response> slowly(Supplier<Response> work) {
        return within(slowRequests, work);
    }

    private CompletableFuture<Response> forConsole(Request request, Function<Request, Response> work) {
        return within(
                request.pass().caller().isUnrestricted() ? slowRequests : tenantsRequests, () -> work.apply(request));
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
        if (request.cancellation().isGone()) {
            throw new ApiException(ApiException.UNAVAILABLE, "its caller had gone");
        }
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
