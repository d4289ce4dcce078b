package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.ObjectName;
import quire.model.metadata.Restoration;
import quire.model.metadata.RestoreStep;
import quire.spi.Bucket;
import quire.spi.NodeContext;

/**
 * Makes a restored cluster's predecessors' objects its own, so that its passes delete and erase those too. It marks their prefixes,
 * deletes their backups, and only then tells the controller. So one that stops short can be begun again on any node.
 */
record TakeOver(NodeContext node, BucketService bucket, OperatorErrand errand) {
    /** A cluster that has clients saves its catalog at every turn, since that records how far its journals have got. */
    private static final int MISSED_BACKUPS = 3;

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
                .filter(source -> !isMarked(source, restoration))
                .toList();
        if (!unmarked.isEmpty()) {
            unmarked.forEach(this::requireSilent);
            requireOwnBackups();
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
        List<String> heirs = new ArrayList<>(errand.await(PrefixOwner.heirs(under(source))));
        boolean isMarked = heirs.remove(PrefixOwner.nameOf(node.cluster().clusterId()));
        restoration.sources().forEach(predecessor -> heirs.remove(PrefixOwner.nameOf(predecessor.clusterId())));
        errand.require(
                heirs.isEmpty(),
                "another restored cluster, %s, has taken over the prefix '%s'"
                        .formatted(String.join(" or ", heirs), source.prefix()));
        return isMarked;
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
        long neededMillis = MISSED_BACKUPS * bucket.settings().uploadMillis();
        errand.require(
                silentMillis >= neededMillis,
                "the cluster of the prefix '%s' made a backup %d s ago, so it may still be running; stop it, and try again once it has made none for %d s"
                        .formatted(source.prefix(), silentMillis / 1000, neededMillis / 1000));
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
                .orElse(backups);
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
