package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import quire.feature.usage.Balance;
import quire.feature.usage.Charge;
import quire.feature.usage.Traffic;
import quire.feature.usage.UsageHost;
import quire.feature.usage.UsageService;
import quire.feature.usage.UsageStatement;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Tenants;

/** Asks a simulated cluster about usage, as the front end and the command line would. */
public final class Bills {
    private Bills() {}

    /** Of all running nodes, by the name on the bill. */
    public static Map<String, Traffic> of(SimulatedCluster cluster) {
        Tenants tenants =
                cluster.activeController().broker().cluster().catalog().tenants();
        return statementOf(cluster).balances().stream()
                .collect(Collectors.toMap(
                        balance -> balance.payer().billName(tenants), Balance::traffic, Traffic::plus));
    }

    public static UsageStatement statementOf(SimulatedCluster cluster) {
        return UsageStatement.of(cluster.nodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> statementOf(cluster, node))
                .toList());
    }

    /** A node with that clock, on which nobody creates the archive. */
    public static UsageHost hostWith(LongSupplier wallMillis) {
        return new UsageHost() {
            @Override
            public long wallMillis() {
                return wallMillis.getAsLong();
            }

            @Override
            public BatchBytes batchOf(byte[] value, long timestamp) {
                return BatchBytes.around(value, 1, timestamp);
            }

            @Override
            public void createArchive() {}
        };
    }

    public static UsageStatement statementOf(SimulatedCluster cluster, SimulatedNode node) {
        return cluster.await(ask(node, usage -> usage.statement(_ -> true)));
    }

    /** Has the node count these, and gives whether it could save them soon. */
    public static CompletableFuture<Boolean> countAndSave(SimulatedNode node, List<Charge> counts) {
        return ask(node, usage -> {
            usage.meterWith(() -> counts);
            CompletableFuture<Boolean> saved = usage.save();
            usage.meterWith(List::of);
            return saved;
        });
    }

    public static <T> CompletableFuture<T> ask(
            SimulatedNode node, Function<UsageService, CompletableFuture<T>> question) {
        NodeProcess process = requireNonNull(node.process());
        return CompletableFuture.supplyAsync(
                        () -> question.apply(process.broker.service(UsageService.class)), process.engine())
                .thenCompose(answer -> answer);
    }
}
