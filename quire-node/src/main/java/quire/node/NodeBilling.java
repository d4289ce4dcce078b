package quire.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.usage.UsageArchive;
import quire.feature.usage.UsageHost;
import quire.feature.usage.UsageService;
import quire.feature.usage.UsageStatement;
import quire.http.Billing;
import quire.kafka.cluster.TopicIds;
import quire.kafka.quota.Accounts;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;
import quire.node.config.NodeConfig;
import quire.upgrade.OldUsageFiles;

/** Connects the engine's {@link UsageService} with the front end's counts, the clock, the data folder and the HTTP port. */
final class NodeBilling implements Billing, UsageHost {
    private static final Logger LOG = LoggerFactory.getLogger(NodeBilling.class);

    /** Only an engine that is stuck takes so long. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private final EngineHost host;
    private volatile boolean hasOldFiles = true;

    NodeBilling(NodeConfig config, EngineHost host, Accounts accounts) {
        this.host = host;
        var _ = ask(usage -> {
            usage.meterWith(accounts::takeCounts);
            usage.keepHoursWith(this);
            return WatchedFuture.completedFuture(null);
        });
        try {
            carryOver(OldUsageFiles.read(config.data(), config.id(), host.clusterId()));
        } catch (IOException e) {
            LOG.warn(
                    "Could not read the usage that an earlier release counted, so bills are incomplete. Restart the node"
                            + " to try again, or delete the file first, since other nodes have copies: {}",
                    e.toString());
        }
    }

    private void carryOver(OldUsageFiles old) {
        boolean isEmpty = old.copies().stream().allMatch(copy -> copy.totals().isEmpty());
        hasOldFiles = !isEmpty;
        if (!old.files().isEmpty() || !isEmpty) {
            var _ = ask(usage -> usage.carryOver(old.copies()))
                    .thenRun(() -> hasOldFiles = false)
                    .thenRunAsync(old::delete, host.maintenance());
        }
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public BatchBytes batchOf(byte[] value, long timestamp) {
        return new BatchBytes(
                Utils.toArray(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestamp, value))
                        .buffer()));
    }

    @Override
    public void createArchive() {
        var settings = Map.of(Topic.RETENTION_MS, Long.toString(UsageArchive.RETENTION.toMillis()));
        var create = new AdminCommand.CreateTopic(Topic.USAGE, UsageArchive.PARTITIONS, settings, TopicIds.newSalt());
        var _ = host.broker().administer(List.of(create), PATIENCE.toMillis());
    }

    @Override
    public boolean isCarriedOver() {
        return !hasOldFiles;
    }

    @Override
    public boolean save() {
        return save(PATIENCE);
    }

    boolean save(Duration limit) {
        return await(UsageService::save, false, limit);
    }

    @Override
    public UsageStatement statement(Predicate<String> isTenantWanted) {
        return await(usage -> usage.statement(isTenantWanted), UsageStatement.EMPTY, PATIENCE);
    }

    private <T> T await(Function<UsageService, CompletableFuture<T>> question, T otherwise, Duration limit) {
        return ask(question)
                .completeOnTimeout(otherwise, limit.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private <T> CompletableFuture<T> ask(Function<UsageService, CompletableFuture<T>> question) {
        return host.ask(engine -> question.apply(engine.service(UsageService.class)))
                .thenCompose(answer -> answer);
    }
}
