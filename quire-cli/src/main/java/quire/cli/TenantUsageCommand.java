package quire.cli;

import java.io.IOException;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.http.ClusterReport;
import quire.http.TenantClient;
import quire.kafka.quota.Usage;

@Command(
        name = "usage",
        description = {
            "Show what tenants have used, added up over the running nodes since each one started.",
            "Traffic is counted once any tenant has been created or given a quota."
        },
        footer = "%nExample:%n  quire tenant usage acme")
final class TenantUsageCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Default: all that have used anything.")
    @Nullable
    String tenant;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        var totals = new TreeMap<String, Usage>();
        boolean complete = true;
        ClusterReport cluster = api.cluster();
        for (ClusterReport.Node node : cluster.nodes()) {
            try {
                new TenantClient(api.of(Bootstrap.parse(node.address())))
                        .usage(tenant)
                        .tenants()
                        .forEach(usage -> totals.merge(usage.tenant(), usage, Usage::plus));
            } catch (IOException _) {
                System.err.println("Node " + node.id() + " doesn't answer, so its share is missing.");
                complete = false;
            }
        }
        output.print(totals.values(), () -> {
            var table = new Table("TENANT", "BYTES-IN", "BYTES-OUT", "REQUESTS", "CONNECTIONS", "STORED-BYTES");
            totals.values()
                    .forEach(usage -> table.row(
                            usage.tenant(),
                            usage.bytesIn(),
                            usage.bytesOut(),
                            usage.requests(),
                            usage.connections(),
                            usage.storedBytes()));
            return table;
        });
        ClusterApi.requireCurrent(cluster);
        return complete ? 0 : CommandFailure.FAILED;
    }
}
