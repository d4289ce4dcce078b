package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.model.StepFailedException;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Restoration;
import quire.model.metadata.Topic;
import quire.spi.Bucket;

/**
 * Chooses one cluster's backups for a restore, and proves what they hold. It only reads. Objects must cover each piece ({@link
 * ManifestProof}), pieces must cover each partition ({@link RestoredPartitions}), and a partition may start no later than it did at the
 * stated time, but for what has expired ({@link RemovalSearch}). Whatever can't be shown is named.
 */
final class RestorePlanner {
    private static final int JOURNALS_PER_SEARCH = 32;
    private static final int TOPICS_PER_LINE = 20;

    /** A journal that is in so many of the catalog's backups has had time for one of its own. */
    private static final int BACKUPS_OF_A_YOUNG_JOURNAL = 2;

    private record Checked(List<BackupName> listed, Optional<Found<Manifest>> chosen, ManifestProof.Result proof) {}

    private final BucketService bucket;
    private final OperatorErrand errand;
    private final Bucket place;
    private final long clusterId;
    private final BackupClocks clocks;
    private final OptionalLong asOfMillis;
    private final BackupFolder catalogFolder;

    /** The chosen one, and then those before it. */
    private final List<BackupName> catalogs;

    /** The same for each journal that has any. */
    private final SortedMap<Integer, List<BackupName>> manifests = new TreeMap<>();

    private final SavedCatalog catalog;

    /** Any journal from this id on was made since the latest loss of metadata. */
    private final int olderJournals;

    private final SavedTopics topics;
    private final SavedObjects objects;
    private final RestoredPartitions partitions;
    private final RemovalSearch removals;
    private final List<Fault> gaps = new ArrayList<>();
    private final List<String> unsaved = new ArrayList<>();
    private final Map<Integer, List<RestoreMessage.LostSpan>> leftOut = new TreeMap<>();
    private long completeMillis;
    private boolean isTimeInDoubt;

    /** @param asOfMillis empty for the latest backups, whatever their clocks read */
    static RestorePlan plan(
            BucketService bucket, OperatorErrand errand, Bucket place, long clusterId, OptionalLong asOfMillis) {
        return new RestorePlanner(bucket, errand, place, clusterId, asOfMillis).plan();
    }

    private RestorePlanner(
            BucketService bucket, OperatorErrand errand, Bucket place, long clusterId, OptionalLong asOfMillis) {
        this.bucket = bucket;
        this.errand = errand;
        this.place = place;
        this.clusterId = clusterId;
        this.clocks = new BackupClocks(bucket.latestWallMillis());
        this.asOfMillis = asOfMillis;
        this.catalogFolder = BackupFolder.ofCatalog(bucket, place, clusterId);
        List<BackupName> listed = errand.await(catalogFolder.list());
        Found<SavedCatalog> chosen = errand.await(catalogFolder.readFirst(eligible(listed), SavedCatalog::read))
                .orElseThrow(() -> new StepFailedException("the prefix " + lackOf(listed)));
        this.catalogs = from(chosen.name(), listed);
        this.catalog = chosen.contents();
        this.olderJournals = countOlderJournals();
        this.completeMillis = completeMillisOf(chosen);
        this.topics = new SavedTopics(catalog);
        this.objects =
                new SavedObjects(bucket, place, clusterId, catalog.restoration().sources());
        this.partitions = new RestoredPartitions(topics);
        this.removals =
                new RemovalSearch(topics, objects, partitions, bucket.settings().longestUntieredMillis());
    }

    private RestorePlan plan() {
        catalog.restoration().sources().forEach(this::checkHeirsOf);
        List<JournalKind> journals = journals();
        errand.forEachJournal(journals.size(), this::check, this::add);
        removals.onAllAdded();
        List<String> removed = new ArrayList<>();
        if (!removals.listsAllSince(statedMillis())) {
            // A change of controller can look just the same, so that is no reason to refuse.
            lastBeforeAnUnknownTopic()
                    .ifPresent(before -> completeMillis = Math.min(completeMillis, completeMillisOf(before)));
            lastBeforeAnUnknownTopic()
                    .ifPresent(before -> removed.add("a topic may have been made and deleted just after "
                            + Instant.ofEpochMilli(before.name().wallMillis())));
        }
        int journalsAtFirst = addEarlierCatalogs(removed);
        errand.forEachJournal(journals.size(), journal -> compare(journal, journal >= journalsAtFirst), (_, _) -> {});
        gaps.addAll(partitions.gaps(statedMillis()));
        unsaved.addAll(GapLines.of(gaps, topics));
        String when = isTimeInDoubt ? "around the time of the backups" : "after that time, or just before it";
        removals.result(statedMillis())
                .forEach(
                        (number, cause) -> removed.add("%s: %s %s".formatted(topics.nameOf(number), cause.text, when)));
        SortedMap<Integer, BackupName> chosen = new TreeMap<>();
        manifests.forEach((journal, names) -> chosen.put(journal, names.getFirst()));
        long latestMillis = chosen.values().stream()
                .mapToLong(BackupName::wallMillis)
                .reduce(catalogs.getFirst().wallMillis(), Math::max);
        return new RestorePlan(
                catalog,
                journals,
                chosen,
                leftOut,
                asOfMillis.orElse(latestMillis),
                completeMillis,
                isTimeInDoubt,
                List.copyOf(unsaved),
                removed);
    }

    /** Returns how many journals the earliest has. */
    private int addEarlierCatalogs(List<String> removed) {
        Found<SavedCatalog> earliest = new Found<>(catalogs.getFirst(), catalog);
        for (Found<SavedCatalog> earlier : earlierCatalogs()) {
            topics.addEarlier(earlier.contents());
            earliest = earlier;
        }
        if (completeMillisOf(earliest) > completeMillis) {
            topics.assumeTheWorst();
            if (!isTimeInDoubt && !removals.listsAllSince(statedMillis())) {
                removed.add("a topic may have been deleted before %s, and no earlier backup of the catalog is left"
                        .formatted(Instant.ofEpochMilli(earliest.name().wallMillis())));
            }
        }
        return earliest.contents().journals().size();
    }

    /** Those before the chosen one that can be read, back to the last from before the stated time. Each is read as it is reached. */
    private Iterable<Found<SavedCatalog>> earlierCatalogs() {
        int later = countAfterStatedTime(catalogs);
        Stream<List<BackupName>> tries = Stream.concat(
                catalogs.subList(0, later).stream().map(List::of), Stream.of(catalogs.subList(later, catalogs.size())));
        return tries.skip(1).flatMap(names -> errand.await(catalogFolder.readAny(names, SavedCatalog::read)).stream())
                ::iterator;
    }

    /** The earliest of the catalog's backups after which a topic may have been made, by the stated time, that the next has no trace of. */
    private Optional<Found<SavedCatalog>> lastBeforeAnUnknownTopic() {
        Optional<Found<SavedCatalog>> found = Optional.empty();
        SavedCatalog later = catalog;
        for (Found<SavedCatalog> earlier : earlierCatalogs()) {
            if (completeMillisOf(earlier) < completeMillis && SavedTopics.mayMissATopic(earlier.contents(), later)) {
                found = Optional.of(earlier);
            }
            later = earlier.contents();
        }
        return found;
    }

    /** The objects may all be there still, but a cluster that has taken their prefix over erases those that it doesn't need itself. */
    private void checkHeirsOf(Restoration.Source source) {
        Bucket there = bucket.bucket().under(source.prefix());
        List<String> others = errand.await(PrefixOwner.heirsBesides(there, clusterId, catalog.restoration()));
        if (!others.isEmpty() && errand.await(PrefixOwner.isMarkedBy(there, source.clusterId()))) {
            unsaved.add(
                    "the older messages lie under the prefix '%s', where the restored cluster %s erases them since it took that over"
                            .formatted(source.prefix(), String.join(" or ", others)));
        }
    }

    private BackupFolder folderOf(int journal) {
        return BackupFolder.ofJournal(bucket, place, clusterId, journal);
    }

    /** Lost metadata may have had a journal with a young one's id. Its backups stay, and are told by their epochs. */
    private CompletableFuture<List<BackupName>> backupsOf(int journal) {
        long leastEpoch = journal < olderJournals ? 0 : catalogs.getFirst().epoch();
        // Those of a history that the cluster has left are told by their times.
        long leastMillis = journal < catalog.journals().size() ? 0 : historySinceMillis();
        return folderOf(journal)
                .list()
                .thenApply(names -> names.stream()
                        .filter(name -> name.epoch() >= leastEpoch && name.wallMillis() >= leastMillis)
                        .toList());
    }

    private long historySinceMillis() {
        int history = catalogs.getFirst().history();
        return catalogs.stream()
                .filter(name -> history > 0 && name.history() == history)
                .mapToLong(BackupName::wallMillis)
                .min()
                .orElse(0);
    }

    private int countOlderJournals() {
        long era = catalogs.getFirst().epoch();
        return catalogs.stream()
                .skip(1)
                .limit(BACKUPS_OF_A_YOUNG_JOURNAL)
                .filter(name -> era > 0 && name.epoch() == era)
                .flatMap(name -> readCatalog(name).stream())
                .mapToInt(earlier -> earlier.contents().journals().size())
                .reduce(catalog.journals().size(), Math::min);
    }

    private Optional<Found<SavedCatalog>> readCatalog(BackupName name) {
        return errand.await(catalogFolder.readAny(List.of(name), SavedCatalog::read));
    }

    private List<BackupName> eligible(List<BackupName> names) {
        return names.stream()
                .filter(name -> name.wallMillis() <= asOfMillis.orElse(Long.MAX_VALUE))
                .toList();
    }

    private static List<BackupName> from(BackupName first, List<BackupName> names) {
        return names.subList(names.indexOf(first), names.size());
    }

    private int countAfterStatedTime(List<BackupName> names) {
        return (int) names.stream()
                .takeWhile(name -> name.wallMillis() > statedMillis())
                .count();
    }

    private String lackOf(List<BackupName> listed) {
        if (listed.isEmpty() || !eligible(listed).isEmpty()) {
            return listed.isEmpty() ? "has no backup" : "has only damaged backups";
        }
        return "has no backup from before %s (its oldest is from %s)"
                .formatted(
                        Instant.ofEpochMilli(asOfMillis.orElseThrow()),
                        Instant.ofEpochMilli(listed.getLast().wallMillis()));
    }

    private long completeMillisOf(Found<SavedCatalog> saved) {
        return clocks.corrected(
                saved.name().wallMillis() - saved.contents().doubtMillis(),
                saved.name(),
                saved.contents().doubtMillis());
    }

    /** By the backups' own clocks, to compare with their other times. */
    private long statedMillis() {
        return clocks.byTheirClocks(completeMillis);
    }

    /** A journal that is younger than the catalog's backup may have the only copy of a compacted partition. It comes back as a quiet one. */
    private List<JournalKind> journals() {
        List<JournalKind> kinds = new ArrayList<>(
                catalog.journals().stream().map(JournalRow::kind).toList());
        for (int searched = -1; searched < kinds.size(); ) {
            int first = kinds.size();
            searched = first;
            errand.forEachJournal(JOURNALS_PER_SEARCH, index -> backupsOf(first + index), (names, index) -> {
                if (!eligible(names).isEmpty()) {
                    kinds.addAll(Collections.nCopies(first + index + 1 - kinds.size(), JournalKind.QUIET));
                }
            });
        }
        return kinds;
    }

    private CompletableFuture<Checked> check(int journal) {
        BackupFolder folder = folderOf(journal);
        return backupsOf(journal)
                .thenCompose(listed -> folder.readAny(eligible(listed), Manifest::read)
                        .thenCompose(chosen -> chosen.map(found -> ManifestProof.of(
                                        found.contents(),
                                        journal,
                                        objects,
                                        topics::holdsState,
                                        hasExpiredSince(found.name(), listed.getFirst())))
                                .orElse(completedFuture(ManifestProof.Result.NONE))
                                .thenApply(proof -> new Checked(listed, chosen, proof))));
    }

    /** Only the latest backup holds objects whose messages have all expired. So they go only once there is one from after that. */
    private Predicate<Extent> hasExpiredSince(BackupName chosen, BackupName latest) {
        return extent -> !chosen.equals(latest) && topics.hasExpired(extent, latest.steadyMillis());
    }

    private void add(Checked checked, int journal) {
        if (checked.chosen.isEmpty()) {
            addUnsaved(journal, lackOf(checked.listed));
            return;
        }
        Found<Manifest> chosen = checked.chosen.get();
        Manifest manifest = chosen.contents();
        manifests.put(journal, from(chosen.name(), checked.listed));
        partitions.add(journal, chosen);
        removals.add(chosen);
        isTimeInDoubt |= manifest.isOfFirstVersion() || (catalog.mayBeOfFirstVersion() && hasYoungerTopic(manifest));
        if (manifest.completeMillis() > 0) {
            completeMillis = Math.min(
                    completeMillis, clocks.corrected(manifest.completeMillis(), chosen.name(), manifest.doubtMillis()));
        } else {
            addUnsaved(journal, "has no backup from after its first uploads");
        }
        leftOut.put(journal, checked.proof.leftOut());
        gaps.addAll(checked.proof.gaps());
    }

    /** Only then does it matter when the catalog was saved. */
    private boolean hasYoungerTopic(Manifest manifest) {
        return manifest.pieces().stream().anyMatch(piece -> Topic.numberOf(piece.id()) >= catalog.nextTopicNumber());
    }

    /** A young journal rightly has nothing saved, and nothing from before it was made. */
    private void addUnsaved(int journal, String lack) {
        for (BackupName name :
                catalogs.stream().limit(1 + BACKUPS_OF_A_YOUNG_JOURNAL).toList()) {
            if (readCatalog(name).orElse(null) instanceof Found<SavedCatalog> then
                    && journal >= then.contents().journals().size()
                    && then.contents()
                            .restoration()
                            .sources()
                            .equals(catalog.restoration().sources())) {
                completeMillis = Math.min(completeMillis, completeMillisOf(then));
                return;
            }
        }
        List<String> born = catalog.rows().topics().stream()
                .filter(topic -> IntStream.range(0, topic.partitionCount())
                        .anyMatch(index -> topic.birthJournal(index) == journal))
                .map(Topic::name)
                .sorted()
                .toList();
        unsaved.add("journal %d %s; it held the partitions that had moved there, and some of %d topics%s"
                .formatted(
                        journal,
                        lack,
                        born.size(),
                        born.isEmpty()
                                ? ""
                                : born.stream()
                                        .limit(TOPICS_PER_LINE)
                                        .collect(Collectors.joining(
                                                ", ", ": ", born.size() > TOPICS_PER_LINE ? " and others" : ""))));
    }

    /** @param isYoung whether it was made after the stated time, and so needs no baseline */
    private CompletableFuture<Void> compare(int journal, boolean isYoung) {
        if (!(manifests.get(journal) instanceof List<BackupName> names)) {
            return completedFuture(null);
        }
        List<BackupName> later = names.subList(0, countAfterStatedTime(names));
        BackupFolder folder = folderOf(journal);
        return folder.readAny(names.subList(later.size(), names.size()), Manifest::read)
                .thenCompose(baseline -> {
                    if (baseline.isEmpty() && !isYoung) {
                        removals.onManifestsMissing();
                    }
                    var series = new RemovalSearch.Series(
                            journal, baseline.map(Found::name).orElseGet(later::getLast), names.getFirst());
                    CompletableFuture<BackupName> compared = compare(baseline, series.first(), series);
                    for (BackupName name : later.reversed()) {
                        compared = compared.thenCompose(before -> folder.readAny(List.of(name), Manifest::read)
                                .thenCompose(read -> compare(read, before, series)));
                    }
                    return compared.thenAccept(_ -> {});
                });
    }

    /** Gives the latest that has been compared. */
    private CompletableFuture<BackupName> compare(
            Optional<Found<Manifest>> read, BackupName before, RemovalSearch.Series series) {
        if (!(read.orElse(null) instanceof Found<Manifest> found)) {
            return completedFuture(before);
        }
        if (found.contents().removals().knownFromMillis() > before.steadyMillis()
                && before.wallMillis() <= statedMillis()
                && found.name().steadyMillis() - before.steadyMillis()
                        > BackupTimes.of(bucket.settings()).removalsKeptMillis()) {
            removals.onManifestsMissing();
        }
        return removals.compare(found, series, statedMillis()).thenApply(_ -> found.name());
    }
}
