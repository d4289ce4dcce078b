package quire.broker.load;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.protocol.NodeReport.CooledPartition;
import quire.protocol.NodeReport.HotPartition;
import quire.protocol.NodeReport.Load;

/** Measures the writes to one journal during one leader's time, and picks out the partitions that may need to move. */
public final class JournalLoadMeter {
    /** The cost a second from which a partition is hot: 64 requests of 1 KiB. */
    static final long HOT = 128 << 10;

    /** Partitions from this cost up are hot too, if they come to {@link #CROWD} in one journal. */
    private static final long WARM = 40 << 10;

    private static final long CROWD = 1 << 20;
    static final int MOST_REPORTED = 64;
    private static final double SMOOTHING = 0.3;

    /** The journal's open pieces. */
    public interface OpenPieces {
        /** Null if it is sealed, or not here. */
        @Nullable
        Piece get(long pieceId);

        /** Of those that have moved here. */
        List<Long> ids();

        /** By all its pieces, sealed ones too. */
        long retainedBytes();

        /** Whether most of a compacted partition lies uncleaned in this piece. On scarce disks, only this journal can free that. */
        default boolean awaitsCleaning(long pieceId) {
            return false;
        }
    }

    private record Watched(long pieceId, Piece piece, WriteRate rate) {}

    private final int journal;
    private final boolean isHot;
    private final OpenPieces pieces;
    private final CoolingTracker cooling;
    private final Long2ObjectOpenHashMap<WriteRate> watched = new Long2ObjectOpenHashMap<>();
    private Long2LongOpenHashMap window = new Long2LongOpenHashMap(0);
    private double unwatchedCost;
    private long tick;
    private @Nullable Load load;

    public JournalLoadMeter(int journal, OpenPieces pieces, IntPredicate isHotJournal) {
        this.journal = journal;
        this.isHot = isHotJournal.test(journal);
        this.pieces = pieces;
        this.cooling = new CoolingTracker(pieces::get, isHotJournal);
    }

    public void written(long pieceId, int cost) {
        window.addTo(pieceId, cost);
    }

    /** A partition has been continued here. */
    public void arrived(long pieceId) {
        if (isHot) {
            cooling.add(pieceId, tick);
        }
    }

    /** Null while a new leader knows less than the controller heard from the last one. */
    public @Nullable Load load() {
        return load;
    }

    /** Gives the cost a second of each piece that has lately been more than quiet. The others aren't measured one by one. */
    public void forEachWatched(LongLongBiConsumer action) {
        watched.forEach((pieceId, rate) -> action.accept(pieceId, rate.current()));
    }

    public void tick() {
        tick++;
        if (isHot && tick == CoolingTracker.FIRST_WAIT_TICKS) {
            // Those that came before this leader, and may be silent. None can be due sooner, so a failover needn't
            // wait.
            pieces.ids().forEach(pieceId -> cooling.add(pieceId, 0));
        }
        if (tick % WriteRate.WINDOW_TICKS == 0) {
            List<Watched> open = endWindow();
            if (tick >= WriteRate.SUSTAINED_WINDOWS * WriteRate.WINDOW_TICKS) {
                load = summarise(open);
            }
        }
    }

    private List<Watched> endWindow() {
        long unwatched = 0;
        for (var written : window.long2LongEntrySet()) {
            if (WriteRate.isNotable(written.getLongValue())) {
                watched.computeIfAbsent(written.getLongKey(), _ -> new WriteRate());
            } else if (!watched.containsKey(written.getLongKey())) {
                unwatched += written.getLongValue();
            }
        }
        unwatchedCost += SMOOTHING * (WriteRate.perSecond(unwatched, 1) - unwatchedCost);
        List<Watched> open = new ArrayList<>();
        for (var entries = watched.long2ObjectEntrySet().iterator(); entries.hasNext(); ) {
            var entry = entries.next();
            entry.getValue().endWindow(window.get(entry.getLongKey()));
            if (entry.getValue().isWorthKeeping() && pieces.get(entry.getLongKey()) instanceof Piece piece) {
                open.add(new Watched(entry.getLongKey(), piece, entry.getValue()));
            } else {
                entries.remove();
            }
        }
        if (!window.isEmpty()) {
            window = new Long2LongOpenHashMap(window.size());
        }
        return open;
    }

    private Load summarise(List<Watched> open) {
        if (open.isEmpty()) {
            return new Load(journal, (long) unwatchedCost, pieces.retainedBytes(), List.of(), cooled());
        }
        if (isHot) {
            open.stream()
                    .filter(one -> one.rate().average() >= WriteRate.QUIET)
                    .forEach(one -> cooling.isBusy(one.pieceId(), tick));
            // The controller still counts a newcomer at the rate that it had elsewhere.
            open.removeIf(one -> one.rate().isNew());
        }
        List<HotPartition> hot = (isHot ? open : dueToLeave(open))
                .stream()
                        .map(one -> new HotPartition(
                                PieceIds.partitionOf(one.pieceId()),
                                one.piece().number(),
                                one.piece().count(),
                                one.rate().current()))
                        .sorted(Comparator.comparingLong(HotPartition::costPerSecond)
                                .reversed())
                        .limit(MOST_REPORTED)
                        .toList();
        long others = (long) unwatchedCost
                + open.stream().mapToLong(one -> one.rate().current()).sum()
                - hot.stream().mapToLong(HotPartition::costPerSecond).sum();
        return new Load(journal, others, pieces.retainedBytes(), hot, cooled());
    }

    private static List<Watched> dueToLeave(List<Watched> open) {
        long warmCost = open.stream()
                .filter(one -> one.rate().sustains(WARM) && one.rate().current() < HOT)
                .mapToLong(one -> one.rate().current())
                .sum();
        long threshold = warmCost >= CROWD ? WARM : HOT;
        return open.stream()
                .filter(one -> one.rate().sustains(threshold) && one.piece().canMoveOn())
                .toList();
    }

    private List<CooledPartition> cooled() {
        List<CooledPartition> cooled = new ArrayList<>();
        for (long pieceId : cooling.cooled(tick, MOST_REPORTED)) {
            if (pieces.get(pieceId) instanceof Piece piece && !pieces.awaitsCleaning(pieceId)) {
                cooled.add(new CooledPartition(PieceIds.partitionOf(pieceId), piece.number()));
            }
        }
        return cooled;
    }
}
