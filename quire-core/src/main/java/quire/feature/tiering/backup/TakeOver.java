package quire.feature.tiering.backup;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.NodeMarks;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.ObjectName;
import quire.model.metadata.Restoration;
import quire.model.metadata.RestoreStep;
import quire.spi.Bucket;
import quire.spi.NodeContext;

/**
 * Makes a restored cluster's predecessors' objects its own, so that its passes delete and erase those too. It shows that they have stopped, marks their prefixes,
 * deletes their backups, and only then tells the controller. So one that stops short can be begun again on any node.
 *
 * @param isSaidToBeStopped the operator's word, which counts only for a cluster whose nodes can't be asked
 */
record TakeOver(NodeContext node, BucketService bucket, OperatorErrand errand, boolean isSaidToBeStopped) {
    /** A cluster that has clients saves its catalog at every turn, since that records how far its journals have got. */
    private static final int MISSED_BACKUPS = 3;

    /** An idle cluster makes no backups, so its nodes are asked too, and have so many turns to answer. */
    private static final int MISSED_CHECKS = 3;

    private static final long LEAST_PROBE_MILLIS = 5000;

    /** An older probe is left from a take-over that was given up. */
    private static final long STALE_PROBE_MILLIS = 600_000;

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);

    /** How many more are looked for. A new journal's first backup comes minutes before its first object, unless that fails. */
    private static final int JOURNALS_WITHOUT_A_BACKUP = 16;

    private static final Pattern JOURNAL_IN_KEY = Pattern.compile("/([0-9]{1,6})/");

    /** Returns whether it has finished. */
    boolean step() {
        errand.require(errand.await(node.barrier().sync()), "no controller answers");
        Restoration restoration = node.cluster().restoration();
        errand.require(
                !restoration.sources().isEmpty() && !restoration.isUnderWay(),
                "this cluster hasn't been restored from another");
        if (restoration.ownsSources()) {
            return true;
        }
        List<Restoration.Source> unmarked = restoration.sources().stream()
                // A prefix that has been deleted may be another cluster's by now, or this one's.
                .filter(source -> errand.await(PrefixOwner.isMarkedBy(under(source), source.clusterId())))
                .filter(source -> !isMarked(source, restoration))
                .toList();
        if (!unmarked.isEmpty()) {
            unmarked.forEach(this::requireSilent);
            requireOwnBackups();
            long waitMillis = unmarked.stream()
                    // One that a predecessor has taken over was asked then.
                    .filter(source ->
                            errand.await(PrefixOwner.heirs(under(source))).isEmpty())
                    .mapToLong(this::probe)
                    .max()
                    .orElse(0);
            if (waitMillis > 0) {
                errand.pause(Collections.min(List.of(Duration.ofMillis(waitMillis), LONGEST_PAUSE)));
                return false;
            }
            requireRestorable(restoration);
            unmarked.forEach(source -> errand.await(
                    PrefixOwner.inherit(under(source), node.cluster().clusterId())));
        }
        if (restoration.sources().stream().anyMatch(this::deleteSomeBackups)) {
            return false;
        }
        errand.order(new RestoreStep.OwnSources());
        return true;
    }

    private Bucket under(Restoration.Source source) {
        return bucket.bucket().under(source.prefix());
    }

    private boolean isMarked(Restoration.Source source, Restoration restoration) {
        long self = node.cluster().clusterId();
        List<String> heirs = errand.await(PrefixOwner.heirsBesides(under(source), self, restoration));
        errand.require(
                heirs.isEmpty(),
                "another restored cluster, %s, has taken over the prefix '%s'"
                        .formatted(String.join(" or ", heirs), source.prefix()));
        return errand.await(PrefixOwner.heirs(under(source))).contains(PrefixOwner.nameOf(self));
    }

    /** The longest of any node that uses the prefix, which this cluster's own settings say nothing of. */
    private OptionalLong periodMillisOf(Restoration.Source source) {
        return errand.await(PeriodMarker.longestMillis(new NodeMarks(under(source), source.clusterId())));
    }

    private void requireSilent(Restoration.Source source) {
        long silentMillis = bucket.earliestWallMillis()
                - errand
                        .await(BackupFolder.ofCatalog(bucket, under(source), source.clusterId())
                                .list())
                        .stream()
                        .mapToLong(BackupName::wallMillis)
                        .max()
                        .orElse(0);
        long neededMillis =
                MISSED_BACKUPS * periodMillisOf(source).orElse(bucket.settings().uploadMillis());
        errand.require(
                silentMillis >= neededMillis,
                "the cluster of the prefix '%s' made a backup %d s ago, so it may still be running; stop it, and try again once it has made none for %d s"
                        .formatted(source.prefix(), silentMillis / 1000, neededMillis / 1000));
    }

    /** Asks the cluster's nodes whether any still runs, and returns for how much longer they may answer. */
    private long probe(Restoration.Source source) {
        var marks = new NodeMarks(under(source), source.clusterId());
        long self = node.cluster().clusterId();
        long patienceMillis = Math.max(
                LEAST_PROBE_MILLIS,
                MISSED_CHECKS * NodeMarks.checkMillis(periodMillisOf(source).orElse(Long.MAX_VALUE)));
        long nowMillis = bucket.bucketWallMillis();
        NodeMarks.Listing listed = errand.await(marks.list());
        errand.require(
                listed.canNodesBeAsked() || isSaidToBeStopped,
                "the cluster of the prefix '%s' ran 0.2.0, or could go back to it, whose nodes can't be asked whether they still run; if any does, its messages would be erased. Make sure that all have stopped for good, and add --stopped"
                        .formatted(source.prefix()));
        for (NodeMarks.Probe probe : listed.probes()) {
            if (!probe.heir().equals(PrefixOwner.nameOf(self))) {
                continue;
            }
            long ageMillis = nowMillis - probe.askedMillis();
            if (!probe.isAnswered() && Math.abs(ageMillis) < STALE_PROBE_MILLIS) {
                return patienceMillis - ageMillis;
            }
            errand.await(marks.withdraw(probe));
            errand.require(
                    !probe.isAnswered() || ageMillis >= STALE_PROBE_MILLIS,
                    "the cluster of the prefix '%s', or another that was restored from it, is still running and would lose its messages; stop all its nodes for good, and try again"
                            .formatted(source.prefix()));
        }
        errand.await(marks.ask(self, nowMillis));
        return patienceMillis;
    }

    /** The old backups are about to go, so this cluster's own must be able to take their place. */
    private void requireRestorable(Restoration restoration) {
        RestorePlan own = RestorePlanner.plan(
                bucket, errand, bucket.bucket(), node.cluster().clusterId(), OptionalLong.empty());
        errand.require(
                own.catalog().restoration().sources().equals(restoration.sources()),
                "this cluster's catalog hasn't been backed up since the restore; see `quire tier status`");
        errand.require(
                own.unsaved().isEmpty(),
                "this cluster's own backups aren't whole yet: " + String.join("; ", own.unsaved()));
    }

    private void requireOwnBackups() {
        long self = node.cluster().clusterId();
        String missing = "%s has no backup under this cluster's own prefix yet; see `quire tier status`";
        errand.require(
                !errand.await(BackupFolder.ofCatalog(bucket, bucket.bucket(), self)
                                .list())
                        .isEmpty(),
                missing.formatted("the catalog"));
        errand.forEachJournal(
                node.cluster().topology().journals().size(),
                journal -> BackupFolder.ofJournal(bucket, bucket.bucket(), self, journal)
                        .list(),
                (names, journal) -> errand.require(!names.isEmpty(), missing.formatted("journal " + journal)));
    }

    /** Returns whether there were any. They tell of journals that were made too late to be restored, so those journals' objects go first. */
    private boolean deleteSomeBackups(Restoration.Source source) {
        List<String> backups = firstKeys(source, BackupFolder.ofCluster(source.clusterId()));
        int restored = node.cluster().topology().journals().size();
        IntStream journals = backups.isEmpty()
                ? IntStream.range(restored, restored + JOURNALS_WITHOUT_A_BACKUP)
                : backups.stream()
                        .flatMap(key -> JOURNAL_IN_KEY.matcher(key).results())
                        .mapToInt(match -> Integer.parseInt(match.group(1)));
        List<String> doomed = journals.filter(journal -> journal >= restored)
                .distinct()
                .boxed()
                .flatMap(journal -> ObjectName.folders(source.clusterId(), journal))
                .map(folder -> firstKeys(source, folder))
                .filter(keys -> !keys.isEmpty())
                .findFirst()
                .orElseGet(() -> backups.isEmpty()
                        ? firstKeys(source, new NodeMarks(under(source), source.clusterId()).folder())
                        : backups);
        if (!doomed.isEmpty()) {
            errand.await(under(source).delete(doomed));
        }
        return !doomed.isEmpty();
    }

    private List<String> firstKeys(Restoration.Source source, String folder) {
        return errand.await(under(source).list(folder, "")).stream()
                .map(Bucket.Listed::key)
                .toList();
    }
}
