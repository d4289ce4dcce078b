package quire.cli.operate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.http.ApiException;
import quire.http.report.ClusterReport;
import quire.node.config.LiveSettings;

@Command(
        name = "set",
        description =
                "Change rate limits or the log level on running nodes, until they restart. Without a setting, show them.",
        footer = """

                Examples:
                  quire node set catch.up.mb.per.second=800
                  quire node set --node 7 log.level=debug""")
public final class NodeSetCommand implements Runnable {
    @Parameters(paramLabel = "KEY=VALUE", description = "See `quire settings`.")
    Map<String, String> changes = new LinkedHashMap<>();

    @Option(names = "--node", paramLabel = "N", split = ",", description = "Default: all.")
    List<Integer> ids = new ArrayList<>();

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        LiveSettings.check(changes);
        // Named nodes need no controller, since an outage is when more logging is wanted.
        ClusterReport cluster = ids.isEmpty() ? api.currentCluster() : api.cluster();
        List<ClusterReport.Node> nodes = ids.isEmpty()
                ? cluster.nodes()
                : ids.stream().map(id -> ClusterApi.node(id, cluster)).toList();
        var valuesByNode = new TreeMap<Integer, Map<?, ?>>();
        var failures = new ArrayList<String>();
        for (ClusterReport.Node node : nodes) {
            try {
                valuesByNode.put(node.id(), api.of(node.id(), node.address()).liveSettings(changes));
            } catch (IOException | ApiException e) {
                failures.add("node " + node.id() + ": " + e.getMessage());
            }
        }
        output.print(
                valuesByNode,
                () -> valuesByNode.entrySet().stream()
                        .map(node -> node.getValue().entrySet().stream()
                                .map(Object::toString)
                                .collect(Collectors.joining(" ", "node " + node.getKey() + ": ", "")))
                        .collect(Collectors.joining("\n")));
        if (!failures.isEmpty()) {
            throw new CommandFailure("not done on " + String.join("; ", failures));
        }
    }
}
