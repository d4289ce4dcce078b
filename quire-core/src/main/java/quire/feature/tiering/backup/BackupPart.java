package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.read.TierVerifier;
import quire.model.JournalMessage;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/** Backups in one replica. It is nearly always the leader that makes them. */
public final class BackupPart implements JournalPart {
    private final NodeContext node;
    private final JournalContext journal;
    private final AtomicLong sequence;
    private final RemovalLog removals;
    private @Nullable JournalBackups ofJournal;
    private @Nullable BackupVerifier verifier;
    private @Nullable CatalogBackups ofCatalog;
    private boolean isLoading;
    private long ledSinceMillis;

    BackupPart(NodeContext node, JournalContext journal, AtomicLong sequence) {
        this.node = node;
        this.journal = journal;
        this.sequence = sequence;
        this.removals = new RemovalLog(
                journal,
                BackupTimes.of(node.service(BucketService.class).settings()).removalsKeptMillis());
    }

    @Override
    public void onApplied(Entry entry) {
        removals.onApplied(entry);
        if (ofJournal != null && entry.payload() instanceof Payload.SwapInCopies swap) {
            ofJournal.onCleaned(PieceIds.partitionOf(swap.pieceId()), entry.position());
        }
    }

    @Override
    public void onStateReplaced() {
        removals.onStateReplaced();
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (verifier != null) {
            verifier.tick();
        }
        if (node.cluster().audit().routesInDoubt()) {
            return;
        }
        if (log != null && log.isOpen()) {
            if (ofJournal == null) {
                ofJournal = new JournalBackups(node, journal, sequence, removals, ledSinceMillis);
                verifier = new BackupVerifier(node, journal, ofJournal);
            }
            ofJournal.tick(log);
        }
        if (!savesCatalog(log)) {
            if (ofCatalog != null) {
                ofCatalog.retire();
                ofCatalog = null;
            }
            return;
        }
        if (ofCatalog == null) {
            ofCatalog = CatalogBackups.ofFirstJournal(node, journal);
        }
        ofCatalog.tick();
    }

    /** It falls to journal 0's leader, unless that would seal it with another key than the operator has kept. */
    private boolean savesCatalog(@Nullable ControlLog log) {
        JournalRow row = journal.row();
        if (row.id() != 0 || !row.hasLeader()) {
            return false;
        }
        int saver = Stream.concat(Stream.of(row.leader()), row.inSync().stream().map(Member::node))
                .filter(node.service(BucketService.class)::hasUsualKey)
                .findFirst()
                .orElse(row.leader());
        return saver == journal.self().node() && (saver != row.leader() || log != null);
    }

    @Override
    public void onLeadershipStarted(ControlLog log) {
        ledSinceMillis = journal.nowMillis();
    }

    @Override
    public void onLeadershipEnded() {
        ofJournal = null;
        if (verifier != null) {
            verifier.answerWaiting();
            verifier = null;
        }
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (message instanceof RestoreMessage.AwaitSaved question
                && log != null
                && ofJournal != null
                && ofJournal.hasSaved(question.copyIds())) {
            // A deposed leader would take its successor's copy for a dropped one.
            var _ = log.confirm().thenAccept(leads -> {
                if (leads) {
                    node.network().reply(from, new RestoreMessage.Saved(question.id()));
                }
            });
        }
        if (message instanceof RestoreMessage.LoadBackup request && log != null && !isLoading) {
            isLoading = true;
            var _ = new BackupLoader(node, journal, log)
                    .load(request)
                    .thenAcceptAsync(
                            answer -> {
                                isLoading = false;
                                answer.ifPresent(reply -> node.network().send(from.node(), reply));
                            },
                            node.engine());
        }
    }

    /**
     * For a leader: whether an earlier piece's journal may free what the open piece no longer lists. What a cleaning has replaced stays
     * until the copy is in a backup, unless one backup has both.
     */
    public boolean mayFree(PieceView open, SealedPiece row) {
        return needsNoBackupToFree(journal.id(), open, row)
                || (ofJournal != null && ofJournal.hasSavedWithout(open, row));
    }

    /** The part of {@link #mayFree} that also holds for a leader which makes no backups, in a cluster that has some. */
    public static boolean needsNoBackupToFree(int journal, PieceView open, SealedPiece row) {
        List<SealedPiece> copies = open.piece().copies();
        return copies.isEmpty()
                || (row.journal() == journal && copies.stream().allMatch(copy -> copy.journal() == journal))
                || row.startOffset() <= open.firstRetainedOffset();
    }

    /** Whether no cleaning of the partition should begin, since its backup would then never be finished. */
    public boolean holdsCleaningOf(long partitionId) {
        return ofJournal != null && ofJournal.holdsCleaningOf(partitionId);
    }

    /** Checks the next stretch of the latest backups. Whatever is lost is saved again. */
    public CompletableFuture<TierVerifier.Stretch> verify(TierVerifier.Cursor from, boolean isQuick) {
        return verifier == null
                ? completedFuture(new TierVerifier.Stretch(0, 0, List.of(), null))
                : verifier.next(from, isQuick, ofCatalog);
    }

    boolean holdsPasses() {
        return ofJournal == null || ofJournal.holdsPasses();
    }

    long oldestKeptPosition() {
        return ofJournal == null ? 0 : ofJournal.oldestKeptPosition();
    }

    long savedPosition() {
        return ofJournal == null ? 0 : ofJournal.savedPosition();
    }

    Stream<BackupRhythm> rhythms() {
        return Stream.concat(
                Stream.ofNullable(ofJournal).map(JournalBackups::rhythm),
                Stream.ofNullable(ofCatalog).map(CatalogBackups::rhythm));
    }
}
