package quire.http.client;

import static quire.http.client.ApiClient.escape;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.UsageStatement;
import quire.http.Json;
import quire.http.report.HourlyReport;
import quire.http.report.TenantReport;
import quire.http.report.UsageReport;
import quire.security.AccessKey;
import quire.security.Verifier;

/** Asks one node's HTTP port about tenants. Calls fail as {@link ApiClient}'s do. */
public record TenantClient(ApiClient node) {
    /** So many fit in a request. */
    public static final int MOST_CREATED_AT_ONCE = 150;

    public List<TenantReport> list() throws IOException {
        return List.of(Json.read(node.call("GET", "api/tenants"), TenantReport[].class));
    }

    public TenantReport describe(String tenant) throws IOException {
        return Json.read(node.call("GET", "api/tenant?name=" + escape(tenant)), TenantReport.class);
    }

    /** Returns whether a journal has all the usage that the node has counted. */
    public boolean saveUsage() throws IOException {
        return Json.read(node.call("POST", "api/usage/save"), Boolean.class);
    }

    /** @param tenant null for all */
    public UsageReport usage(@Nullable String tenant) throws IOException {
        return Json.read(
                node.call("GET", "api/usage" + (tenant == null ? "" : "?tenant=" + escape(tenant))), UsageReport.class);
    }

    /** For the whole cluster. */
    public HourlyReport bills(BillQuery query) throws IOException {
        return Json.read(node.call("GET", "api/bills?" + query.toParameters()), HourlyReport.class);
    }

    /** The same from the leader of the query's part of the archive, which won't pass the question on. */
    public HourlyReport billsFromArchive(BillQuery query) throws IOException {
        return Json.read(node.call("GET", "api/node/bills?" + query.toParameters()), HourlyReport.class);
    }

    /** Of the journals that the node leads. */
    public UsageStatement ledgers(BillQuery query) throws IOException {
        return UsageStatement.decode(node.call("GET", "api/node/ledgers?" + query.toParameters()));
    }

    /** Returns why each wasn't created, or an empty string if it was. */
    public List<String> create(List<TenantReport.Wanted> tenants, boolean adoptsTopics) throws IOException {
        String url = "api/tenants" + (adoptsTopics ? "?adopt-topics" : "");
        return List.of(Json.read(node.call("POST", url, Json.write(tenants)), String[].class));
    }

    /** @param names null to keep the style */
    public void putLogin(String login, Verifier verifier, TenantReport.@Nullable Names names, boolean isNew)
            throws IOException {
        node.call(
                "POST",
                "api/login" + (isNew ? "?new" : ""),
                Json.write(TenantReport.Wanted.withVerifier(login, verifier, names)));
    }

    public AccessKey accessKey(String login) throws IOException {
        return Json.read(node.call("POST", "api/access-key?name=" + escape(login)), AccessKey.class);
    }

    public void revoke(String login) throws IOException {
        node.call("POST", "api/login/revoke?name=" + escape(login));
    }

    /** Those that may not have heard of a change to a login, and be serving partitions all the same. */
    public List<Integer> strayNodes() throws IOException {
        return List.of(Json.read(node.call("GET", "api/stray-nodes"), Integer[].class));
    }

    public void delete(String tenant, boolean withTopics) throws IOException {
        node.call("POST", "api/tenant/delete?name=" + escape(tenant) + (withTopics ? "&with-topics" : ""));
    }

    public void setSuspended(String tenant, boolean suspended) throws IOException {
        node.call("POST", "api/tenant/" + (suspended ? "suspend" : "resume") + "?name=" + escape(tenant));
    }

    public void setQuotas(String tenant, Map<String, String> limits) throws IOException {
        var url = new StringBuilder("api/quotas?tenant=" + escape(tenant));
        limits.forEach(
                (key, limit) -> url.append('&').append(escape(key)).append('=').append(escape(limit)));
        node.call("POST", url.toString());
    }
}
