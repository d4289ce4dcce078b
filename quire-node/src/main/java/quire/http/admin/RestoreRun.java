package quire.http.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.feature.tiering.backup.BackupService;
import quire.feature.tiering.backup.Restore;
import quire.feature.tiering.backup.RestoreMessage.BackupLoaded;
import quire.feature.tiering.backup.RestorePlan;
import quire.feature.tiering.bucket.Failures;
import quire.http.report.RestoreReport;
import quire.model.StepFailedException;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

/** One try at a restore, on a thread of its own. The controller remembers that one has begun, so any node can try again. */
final class RestoreRun implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreRun.class);
    private static final Duration AUDIT_LIMIT = Duration.ofMinutes(10);

    private final Broker broker;
    private final String prefix;
    private final Restore restore;
    private volatile @Nullable RestoreReport outcome;

    RestoreRun(Broker broker, String prefix, OptionalLong asOfMillis, boolean acceptsMissing) {
        this.broker = broker;
        this.prefix = prefix;
        this.restore = broker.service(BackupService.class)
                .restore(new BlockingErrand(broker), prefix, asOfMillis, acceptsMissing);
    }

    RestoreReport report() {
        return outcome instanceof RestoreReport ended ? ended : report(false, "");
    }

    private RestoreReport report(boolean isDone, String failure) {
        RestorePlan plan = restore.plan();
        CatalogImage.Rows rows =
                plan == null ? CatalogImage.Rows.NONE : plan.catalog().rows();
        List<Topic> topics = rows.topics().stream()
                .filter(topic -> !topic.name().equals(Topic.GROUPS))
                .toList();
        return new RestoreReport(
                isDone,
                failure,
                plan == null ? 0 : plan.journals().size(),
                restore.loaded().size(),
                (int) rows.tenants().stream()
                        .filter(tenant -> !tenant.deleted() && !tenant.name().equals(Tenant.DEFAULTS))
                        .count(),
                topics.size(),
                topics.stream().mapToLong(Topic::partitionCount).sum(),
                restore.loaded().stream().mapToLong(BackupLoaded::bytes).sum(),
                plan == null ? null : plan.statedTime().map(Instant::toString).orElse(null),
                plan == null ? List.of() : plan.missing());
    }

    @Override
    public void run() {
        try {
            restore.run();
            awaitAudit();
            outcome = report(true, "");
            LOG.info("Restored from the prefix '{}': {}", prefix, outcome);
        } catch (RuntimeException e) {
            LOG.error("The restore from the prefix '{}' has stopped: {}", prefix, Failures.describe(e));
            outcome = report(true, Failures.describe(e));
        }
    }

    private void awaitAudit() {
        Instant deadline = Instant.now().plus(AUDIT_LIMIT);
        while (broker.cluster().audit().isUnderWay()) {
            if (Instant.now().isAfter(deadline)) {
                throw new StepFailedException(
                        "all is loaded, but the partitions that had moved aren't in order yet; see `quire status`");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }
}
