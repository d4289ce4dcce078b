package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.RestoreMessage.BackupLoaded;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.model.codec.ByteWriter;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Restoration;
import quire.model.metadata.RestoreStep;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Topic;
import quire.spi.Bucket;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** One try at a restore. The controller remembers that one has begun, so any node can try again. */
public final class Restore {

    private static final int BYTES_PER_COMMAND = 128 << 10;

    private static final PeerCalls.Patience LOADING = PeerCalls.Patience.repeating(90_000, 500);

    private final NodeContext node;
    private final OperatorErrand errand;
    private final BucketService bucket;
    private final String prefix;
    private final OptionalLong asOfMillis;
    private final Map<Integer, BackupLoaded> loaded = new ConcurrentHashMap<>();
    private final boolean acceptsMissing;
    private volatile @Nullable RestorePlan plan;

    Restore(NodeContext node, OperatorErrand errand, String prefix, OptionalLong asOfMillis, boolean acceptsMissing) {
        this.acceptsMissing = acceptsMissing;
        this.node = node;
        this.errand = errand;
        this.bucket = node.service(BucketService.class);
        this.prefix = prefix;
        this.asOfMillis = asOfMillis;
    }

    /** Null until it has been made. Any thread may ask. */
    public @Nullable RestorePlan plan() {
        return plan;
    }

    /** Any thread may ask. */
    public Collection<BackupLoaded> loaded() {
        return loaded.values();
    }

    /** Returns the wall time before which every message is there. Partitions are served once the audit has ended. */
    public long run() {
        errand.require(errand.await(node.barrier().sync()), "no controller answers");
        errand.require(
                node.cluster().versions().allows(3),
                "this cluster began on an earlier release; run `quire upgrade finalize` first");
        Restoration earlier = node.cluster().restoration();
        Bucket place = bucket.bucket().under(prefix);
        var source = new Restoration.Source(ownerOf(place), prefix);
        boolean isDone = !earlier.isUnderWay() && earlier.sources().indexOf(source) == 0;
        RestorePlan checked = RestorePlanner.plan(
                bucket,
                errand,
                place,
                source.clusterId(),
                isDone || (asOfMillis.isEmpty() && earlier.isUnderWay())
                        ? OptionalLong.of(earlier.asOfMillis())
                        : asOfMillis);
        Optional<Instant> stated = checked.statedTime();
        errand.require(
                !isDone,
                "this cluster has already been restored from the prefix '%s'%s; `quire status` tells whether it serves yet. To begin again, restore into a new one"
                        .formatted(prefix, stated.map(time -> ", up to " + time).orElse("")));
        plan = checked;
        errand.require(
                acceptsMissing || checked.missing().isEmpty(),
                "messages%s may be missing, so nothing has been changed"
                        .formatted(stated.map(time -> " from before " + time).orElse("")));

        SavedCatalog saved = checked.catalog();
        var sources = Stream.concat(Stream.of(source), saved.restoration().sources().stream())
                .toList();
        errand.order(
                new RestoreStep.Begin(new Restoration(true, checked.asOfMillis(), sources, false), checked.journals()));
        addRows(saved.rows());
        var manifests = List.copyOf(checked.manifests().entrySet());
        errand.forEachJournal(
                manifests.size(),
                index ->
                        load(manifests.get(index).getKey(), manifests.get(index).getValue(), checked),
                (reply, index) -> onLoaded(reply, manifests.get(index).getKey()));
        int epoch = IntStream.concat(
                        saved.journals().stream().mapToInt(JournalRow::epoch),
                        loaded.values().stream().mapToInt(each -> each.reached().epoch()))
                .max()
                .orElse(0);
        errand.order(
                new RestoreStep.Finish(epoch, saved.nextTopicNumber(), saved.nextProducerId(), saved.offsetFloor()));
        return checked.completeMillis();
    }

    private long ownerOf(Bucket source) {
        List<String> owners = errand.await(PrefixOwner.owners(source));
        errand.require(!owners.isEmpty(), "no cluster has used the prefix '" + prefix + "' of this bucket");
        errand.require(
                owners.size() == 1,
                "several clusters have used the prefix '" + prefix
                        + "'; delete the others' keys under its owner/ folder: " + owners);
        long clusterId = Long.parseUnsignedLong(owners.getFirst(), 16);
        errand.require(
                clusterId != node.cluster().clusterId(),
                "'" + prefix + "' is this cluster's own prefix; restore into a new cluster that has another");
        List<String> heirs = errand.await(PrefixOwner.heirs(source));
        errand.require(
                heirs.isEmpty(),
                "the restored cluster %s has taken over the prefix '%s'; restore from that cluster's own prefix"
                        .formatted(String.join(" or ", heirs), prefix));
        return clusterId;
    }

    /** Topics go last and in the order of their numbers, as they were made. */
    private void addRows(CatalogImage.Rows rows) {
        inParts(rows.tenants(), Tenant::write, some -> new CatalogImage.Rows(List.of(), some, List.of(), List.of()));
        inParts(rows.acls(), TenantAcls::write, some -> new CatalogImage.Rows(List.of(), List.of(), List.of(), some));
        inParts(
                rows.groups(),
                GroupSettings::write,
                some -> new CatalogImage.Rows(List.of(), List.of(), List.of(), List.of(), some));
        inParts(
                rows.topics().stream()
                        .sorted(Comparator.comparingLong(Topic::number))
                        .toList(),
                Topic::write,
                some -> new CatalogImage.Rows(some, List.of(), List.of(), List.of()));
    }

    private <T> void inParts(
            List<T> rows, BiConsumer<T, ByteWriter> writer, Function<List<T>, CatalogImage.Rows> wrap) {
        var sizer = new ByteWriter();
        for (int first = 0, end = 1; end <= rows.size(); end++) {
            if (sizer.struct(rows.get(end - 1), writer).size() >= BYTES_PER_COMMAND || end == rows.size()) {
                errand.order(new RestoreStep.AddRows(wrap.apply(rows.subList(first, end))));
                first = end;
                sizer.clear();
            }
        }
    }

    private CompletableFuture<Optional<BackupLoaded>> load(int journal, BackupName manifest, RestorePlan checked) {
        List<RestoreMessage.LostSpan> lost = checked.leftOut().getOrDefault(journal, List.of());
        return completedFuture(journal)
                .thenComposeAsync(
                        _ -> node.calls()
                                .ask(
                                        () -> node.cluster().topology().leaderOf(journal),
                                        id -> new RestoreMessage.LoadBackup(journal, id, manifest.text(), lost),
                                        BackupLoaded.class,
                                        LOADING),
                        node.engine());
    }

    private void onLoaded(Optional<BackupLoaded> reply, int journal) {
        BackupLoaded answer = reply.orElseThrow(() ->
                new IllegalStateException("the leader of journal " + journal + " doesn't answer, or has no bucket"));
        errand.require(
                answer.failure().isEmpty(), "journal " + journal + " can't load its backup: " + answer.failure());
        loaded.put(journal, answer);
    }
}
