package quire.http.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import quire.broker.Holdings;
import quire.feature.tiering.status.TierStatus;
import quire.http.ApiException;
import quire.http.Json;
import quire.http.Response;
import quire.http.health.StopCheck;
import quire.http.inventory.InventoryShare;
import quire.http.report.CatalogReport;
import quire.http.report.ClusterReport;
import quire.http.report.DoorReport;
import quire.http.report.ForkReport;
import quire.http.report.MoveReport;
import quire.http.report.NodeStatusReport;
import quire.http.report.PiecesReport;
import quire.http.report.QuotaUse;
import quire.http.report.RestoreReport;
import quire.http.report.UpgradeReport;
import quire.http.report.VerifyReport;
import quire.kafka.quota.RecentRefusals;
import quire.model.metadata.Address;
import quire.model.metadata.NodeInfo;

/**
 * Asks one node's HTTP port. Calls block, and throw {@link IOException} if the node doesn't answer and {@link
 * ApiException} if it refuses. It uses the JDK's older HTTP client, which starts sooner and keeps no threads.
 */
public final class ApiClient {
    /** Names the node that a request is meant for. Any other refuses it. */
    public static final String MEANT_FOR = "Quire-Node";

    /** Names that node's cluster, since every cluster uses the same ids. */
    public static final String OF_CLUSTER = "Quire-Cluster";

    /** Says that a controller of that cluster has just answered, so it isn't one whose controllers are empty. */
    public static final String HAS_CONTROLLER = "Quire-Has-Controller";

    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private final Address node;
    private final long clusterId;
    private final boolean hasController;
    private final @Nullable Integer id;
    private final HttpAccess access;
    private final int timeoutMillis;

    /** @param node the client port of whichever node is there, for questions that any may answer */
    public ApiClient(Address node, Duration timeout, HttpAccess access) {
        this(0, null, node, timeout, access);
    }

    /**
     * @param clusterId 0 if the caller doesn't know it
     * @param id a new node may have a lost one's address, and then this one counts as not answering
     */
    public ApiClient(long clusterId, @Nullable Integer id, Address node, Duration timeout, HttpAccess access) {
        this(clusterId, false, id, node, timeout, access);
    }

    /** @param hasController whether one has just answered. Another cluster's empty controller then counts as not answering too. */
    public ApiClient(
            long clusterId,
            boolean hasController,
            @Nullable Integer id,
            Address node,
            Duration timeout,
            HttpAccess access) {
        this.clusterId = clusterId;
        this.hasController = hasController;
        this.id = id;
        this.access = access;
        this.node = node;
        this.timeoutMillis = (int) timeout.toMillis();
    }

    /** The reasons; empty if the node is ready. */
    public List<String> notReady() throws IOException {
        try {
            call("GET", "health/ready");
            return List.of();
        } catch (ApiException e) {
            return List.of(e.reason().split("\n"));
        }
    }

    public NodeStatusReport node(boolean triesLinks) throws IOException {
        return Json.read(call("GET", triesLinks ? "api/node?links" : "api/node"), NodeStatusReport.class);
    }

    public ClusterReport cluster() throws IOException {
        return Json.read(call("GET", "api/cluster"), ClusterReport.class);
    }

    public boolean isServing() {
        try {
            call("GET", "health/serving");
            return true;
        } catch (IOException | ApiException _) {
            return false;
        }
    }

    /** Waits a while for a report with another digest than this. */
    public DoorReport door(String knownDigest) throws IOException {
        return Json.read(
                call("GET", knownDigest.isEmpty() ? "api/door" : "api/door?unless=" + escape(knownDigest)),
                DoorReport.class);
    }

    public StopCheck safeToStop(int id) throws IOException {
        return Json.read(call("GET", "api/safe-to-stop?node=" + id), StopCheck.class);
    }

    public PiecesReport pieces(String topic) throws IOException {
        return Json.read(call("GET", "api/topic/pieces?name=" + escape(topic)), PiecesReport.class);
    }

    public PiecesReport piecesServed(long topicNumber) throws IOException {
        return Json.read(call("GET", "api/node/pieces?topic=" + topicNumber), PiecesReport.class);
    }

    /**
     * Moves partitions to a journal, or else to one that a node leads.
     *
     * @param partitions empty for all
     */
    public MoveReport move(
            String topic, List<Integer> partitions, @Nullable Integer journal, @Nullable Integer leader, boolean dryRun)
            throws IOException {
        var url = new StringBuilder("api/topic/move?name=" + escape(topic));
        partitions.forEach(index -> url.append("&partition=").append(index));
        url.append(journal != null ? "&journal=" + journal : "&node=" + leader).append(dryRun ? "&dry-run" : "");
        return Json.read(call("POST", url.toString()), MoveReport.class);
    }

    /** Makes the changes, if there are any, and gives the value of each setting that can change on a running node. */
    public Map<?, ?> liveSettings(Map<String, String> changes) throws IOException {
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        changes.forEach((key, value) -> query.add(escape(key) + "=" + escape(value)));
        return Json.read(call(changes.isEmpty() ? "GET" : "POST", "api/node/settings" + query), Map.class);
    }

    public TierStatus tierStatus() throws IOException {
        return Json.read(call("GET", "api/node/tier"), TierStatus.class);
    }

    public VerifyReport verifyTier(int journal, String from, boolean isQuick) throws IOException {
        return Json.read(
                call("GET", "api/node/tier/verify?journal=" + journal + "&from=" + from + "&quick=" + isQuick),
                VerifyReport.class);
    }

    public void resumeDeletions() throws IOException {
        call("POST", "api/tier/resume-deletion");
    }

    /** Returns whether that was the last step. */
    public boolean takeOverPrefixes(boolean isSaidToBeStopped) throws IOException {
        return Json.read(
                call("POST", "api/tier/take-over" + (isSaidToBeStopped ? "?stopped=true" : "")), Boolean.class);
    }

    public void startRestore(String prefix, @Nullable Instant asOf, boolean acceptsMissing) throws IOException {
        call(
                "POST",
                "api/restore?prefix=" + URLEncoder.encode(prefix, StandardCharsets.UTF_8)
                        + (acceptsMissing ? "&accept-missing=true" : "")
                        + (asOf == null ? "" : "&as-of=" + asOf.toEpochMilli()));
    }

    public RestoreReport restoreProgress() throws IOException {
        return Json.read(call("GET", "api/restore"), RestoreReport.class);
    }

    /** @param tenant null for all */
    public InventoryShare inventory(@Nullable String tenant) throws IOException {
        return InventoryShare.decode(
                call("GET", "api/node/inventory" + (tenant == null ? "" : "?tenant=" + escape(tenant))));
    }

    public List<RecentRefusals.Repeated> refusals(String tenant, long tenantId) throws IOException {
        return List.of(Json.read(
                call("GET", "api/node/refusals?tenant=" + escape(tenant) + "&id=" + tenantId),
                RecentRefusals.Repeated[].class));
    }

    public QuotaUse quotaUse(String tenant) throws IOException {
        return Json.read(call("GET", "api/node/use?tenant=" + escape(tenant)), QuotaUse.class);
    }

    public Holdings holdings() throws IOException {
        return Json.read(call("GET", "api/node/holdings"), Holdings.class);
    }

    public CatalogReport catalog() throws IOException {
        return Json.read(call("GET", "api/node/catalog"), CatalogReport.class);
    }

    public CatalogReport controllerCatalog() throws IOException {
        return Json.read(call("GET", "api/controller/catalog"), CatalogReport.class);
    }

    /** This very node must be the active controller, for this and for {@link #keepSide}. */
    public ForkReport forks() throws IOException {
        return Json.read(call("GET", "api/controller/forks"), ForkReport.class);
    }

    /** @param partition null for all that the report with this digest has */
    public void keepSide(int side, @Nullable String partition, int digest) throws IOException {
        call(
                "POST",
                "api/controller/keep-side?side=" + side + "&digest=" + digest
                        + (partition == null ? "" : "&partition=" + escape(partition)));
    }

    /** @param nodes none to let the cluster choose */
    public void setControllers(List<Integer> nodes) throws IOException {
        call("POST", "api/controller/set?nodes=" + ControllerList.format(nodes));
    }

    public UpgradeReport upgrade() throws IOException {
        return Json.read(call("GET", "api/upgrade"), UpgradeReport.class);
    }

    public UpgradeReport finaliseUpgrade() throws IOException {
        call("POST", "api/upgrade/finalize");
        return upgrade();
    }

    public void setDuty(int id, NodeInfo.Duty duty) throws IOException {
        call("POST", "api/duty?node=" + id + "&duty=" + duty);
    }

    public void declareLost(int id) throws IOException {
        call("POST", "api/node/lost?node=" + id);
    }

    public void resetCapacity(int id) throws IOException {
        call("POST", "api/node/reset-capacity?node=" + id);
    }

    public void trustCopies() throws IOException {
        call("POST", "api/node/trust-copies");
    }

    public void acceptJournalLoss(int journal) throws IOException {
        call("POST", "api/journal/accept-loss?journal=" + journal);
    }

    /** This very node must lead the journal. */
    public void giveUpArchives(int journal) throws IOException {
        call("POST", "api/node/give-up-archives?journal=" + journal);
    }

    /** This very node must be a controller that waits to vote. Empty controllers take over the cluster with this id, unless it is 0. */
    public void acceptControllerLoss(long takeOver) throws IOException {
        call("POST", "api/controller/accept-loss" + (takeOver == 0 ? "" : "?cluster-id=" + takeOver));
    }

    byte[] call(String method, String path) throws IOException {
        return call(method, path, new byte[0]);
    }

    byte[] call(String method, String path, byte[] body) throws IOException {
        var connection = (HttpURLConnection)
                URI.create(access.urlOf(node) + path).toURL().openConnection(Proxy.NO_PROXY);
        try {
            connection.setConnectTimeout(Math.min(timeoutMillis, CONNECT_TIMEOUT_MILLIS));
            connection.setReadTimeout(timeoutMillis);
            connection.setRequestMethod(method);
            connection.setRequestProperty("Content-Type", Json.TYPE);
            if (id != null) {
                connection.setRequestProperty(MEANT_FOR, id.toString());
            }
            if (clusterId != 0) {
                connection.setRequestProperty(OF_CLUSTER, Long.toString(clusterId));
            }
            if (hasController) {
                connection.setRequestProperty(HAS_CONTROLLER, "true");
            }
            access.apply(connection);
            if (body.length > 0) {
                connection.setDoOutput(true);
                connection.getOutputStream().write(body);
            }
            int status = connection.getResponseCode();
            if (status == Response.OK) {
                return connection.getInputStream().readAllBytes();
            }
            if (status == ApiException.MISDIRECTED) {
                throw new IOException("another node than " + id + " answers at " + node);
            }
            InputStream reason = connection.getErrorStream();
            throw new ApiException(
                    status,
                    reason == null
                            ? "HTTP " + status
                            : new String(reason.readAllBytes(), StandardCharsets.UTF_8).strip());
        } finally {
            connection.disconnect();
        }
    }

    static String escape(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
