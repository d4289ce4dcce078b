package quire.storage.reclaim;

import java.io.IOException;
import java.util.function.LongSupplier;
import quire.model.Headroom;
import quire.storage.Store.Space;
import quire.storage.StoreConfig;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.log.DataFiles;
import quire.storage.log.RetiredFiles;

/**
 * Says how full the disk is, and keeps the {@link ReservedSpaceDisk} topped up. The background thread measures; between
 * measurements the engine thread allows for what it has appended since, so that a burst can't overshoot.
 */
public final class SpaceGauge {
    /** @param lowAt the log address at which space will be low, if nothing is freed; likewise the later ones */
    private record Reading(
            long usedBytes, long freeBytes, long lowAt, long scarceAt, long fullAt, long exhaustedAt, long spentAt) {
        Space at(long logAddress) {
            return logAddress >= fullAt ? Space.FULL : logAddress >= lowAt ? Space.LOW : Space.ENOUGH;
        }
    }

    private final StoreConfig config;
    private final DataFiles files;
    private final RetiredFiles retired;
    private final LongSupplier otherBytes;
    private final LongSupplier stateBytes;
    private final ReservedSpaceDisk reserve;

    private volatile Reading reading =
            new Reading(0, 0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    private boolean hasRoomToSpare;
    private boolean hasAdjusted;

    /**
     * @param otherBytes what the store takes besides its data files, the retired ones and the reserve
     * @param stateBytes the size of the last whole checkpoint
     */
    public SpaceGauge(
            StoreConfig config,
            DataFiles files,
            RetiredFiles retired,
            LongSupplier otherBytes,
            LongSupplier stateBytes,
            ReservedSpaceDisk reserve) {
        this.stateBytes = stateBytes;
        this.config = config;
        this.files = files;
        this.retired = retired;
        this.otherBytes = otherBytes;
        this.reserve = reserve;
    }

    public Space space(long logAddress) {
        return reserve.isDrawnOn() ? Space.FULL : reading.at(logAddress);
    }

    public long headroom(long logAddress) {
        Reading now = reading;
        if (reserve.isDrawnOn() || logAddress >= now.fullAt) {
            return logAddress >= now.exhaustedAt ? Headroom.EXHAUSTED : Headroom.FULL;
        }
        return logAddress >= now.scarceAt ? now.fullAt - logAddress : Headroom.AMPLE;
    }

    /** See {@link quire.storage.Store#lastBytes}. It is 0 if the last reading is known to be wrong. */
    public long lastBytes(long logAddress) {
        Reading now = reading;
        if (reserve.isDrawnOn() || logAddress < now.fullAt) {
            return 0;
        }
        return Math.max(0, (logAddress < now.exhaustedAt ? now.exhaustedAt : now.spentAt) - logAddress);
    }

    /** How much more may be used before space is low. Negative if it is. */
    public long bytesUntilLow(long logAddress) {
        return space(logAddress) == Space.FULL ? -reading.usedBytes : reading.lowAt - logAddress;
    }

    public long usedBytes() {
        return reading.usedBytes;
    }

    public long freeBytes() {
        return reading.freeBytes;
    }

    /** How much housekeeping may write before it frees anything. */
    public long roomBytes() {
        return freeBytes() + (long) reserve.sparePieces() * config.reservePieceBytes();
    }

    /**
     * @param logAddress where the log was flushed to a moment ago
     * @param rewrittenBytes what a rewrite that is under way has copied so far
     */
    public void measure(long logAddress, long rewrittenBytes) throws IOException {
        long passingBytes = rewrittenBytes + retired.bytesOnDisk();
        long used = files.bytes()
                + passingBytes
                + otherBytes.getAsLong()
                + (long) reserve.pieces() * config.reservePieceBytes();
        long balance = Math.min(reserve.freeBytes(), config.maxBytes() - used);
        long free = Math.max(0, balance);
        long capacity = used + free;
        long margin = Math.clamp(capacity / 8, 4L * config.reservePieceBytes(), 64L * config.reservePieceBytes());
        // Writes resume only with some room, or they would stop again at once.
        boolean wasFull = reading.at(logAddress) == Space.FULL;
        long fullBelow = wasFull ? margin + margin / 4 : margin;
        // Nor should the warning come and go with each checkpoint.
        boolean wasLow = reading.at(logAddress) != Space.ENOUGH;
        long warnBelow = Math.max(2 * margin, capacity / 8);
        long lowBelow = warnBelow + (wasLow ? margin / 4 : 0);
        // An operator is warned a while before any tenant is refused.
        long scarceBelow = warnBelow - (warnBelow - margin) / 4;
        // Consumer groups may use all that is free and half of the spare reserve. The other half is for rewriting.
        long keptBytes = (long) ReservedSpaceDisk.spareOf(wantedPieces()) * config.reservePieceBytes() / 2;
        // Both checkpoint files shrink when they are renewed, and need that room again before the next time.
        keptBytes += Math.min(4 * stateBytes.getAsLong(), margin / 2);
        long groupBytes = balance + (long) reserve.sparePieces() * config.reservePieceBytes() - keptBytes;
        boolean isFull = reserve.takeDrawnOn()
                || wasFull && free >= fullBelow && reserve.pieces() < ReservedSpaceDisk.MIN_PIECES;
        hasRoomToSpare = free >= fullBelow;
        // The margin is there for housekeeping. What that is about to give back must not turn tenants away as well.
        long freeSoon = free + Math.min(passingBytes, margin * 3 / 4);
        reading = new Reading(
                used,
                free,
                logAddress + free - lowBelow,
                logAddress + freeSoon - scarceBelow,
                isFull ? 0 : logAddress + (wasFull ? free : freeSoon) - fullBelow,
                logAddress + groupBytes,
                logAddress + groupBytes + keptBytes / 2);
    }

    private int wantedPieces() {
        return Math.clamp(
                files.bytes() / 8 / config.reservePieceBytes(),
                ReservedSpaceDisk.MIN_PIECES,
                ReservedSpaceDisk.MAX_PIECES);
    }

    /** The reserve grows and shrinks with the data and the state, a piece at a time, so an empty node takes little. */
    public void adjustReserve() throws IOException {
        // Two copies, of a state that may have grown by half.
        int forState = (int) (3 * stateBytes.getAsLong() / config.reservePieceBytes());
        int wanted = wantedPieces() + forState;
        if (hasRoomToSpare || !hasAdjusted) {
            hasAdjusted = true;
            reserve.keepForState(Math.clamp(reserve.pieces() - wantedPieces(), 0, forState));
        }
        if (hasRoomToSpare && reserve.pieces() < wanted) {
            hasRoomToSpare = reserve.addPiece();
        } else if (hasRoomToSpare && reserve.pieces() > wanted * 3 / 2) {
            reserve.giveUpPiece(0);
        }
    }
}
