package quire.storage;

import java.io.IOException;
import quire.storage.Store.Space;

/**
 * Says how full the disk is, and keeps the {@link Reserve} topped up. The background thread measures; between
 * measurements the engine thread allows for what it has appended since, so that a burst can't overshoot.
 */
final class SpaceGauge {
    /** @param lowAt the log address at which space will be low, if nothing is freed; likewise {@code fullAt} */
    private record Reading(long usedBytes, long freeBytes, long lowAt, long fullAt) {
        Space at(long logAddress) {
            return logAddress >= fullAt ? Space.FULL : logAddress >= lowAt ? Space.LOW : Space.ENOUGH;
        }
    }

    private final StoreParts parts;
    private final Reserve reserve;
    private final Contents contents;
    private volatile Reading reading = new Reading(0, 0, Long.MAX_VALUE, Long.MAX_VALUE);
    private boolean hasRoomToSpare;

    SpaceGauge(StoreParts parts, Reserve reserve, Contents contents) {
        this.parts = parts;
        this.reserve = reserve;
        this.contents = contents;
    }

    Space space(long logAddress) {
        return reserve.isDrawnOn() ? Space.FULL : reading.at(logAddress);
    }

    /** How much more may be used before space is low. Negative if it is. */
    long bytesUntilLow(long logAddress) {
        return space(logAddress) == Space.FULL ? -reading.usedBytes : reading.lowAt - logAddress;
    }

    long usedBytes() {
        return reading.usedBytes;
    }

    long freeBytes() {
        return reading.freeBytes;
    }

    /** How much housekeeping may write before it frees anything. */
    long roomBytes() {
        return freeBytes() + (long) reserve.sparePieces() * parts.config().reservePieceBytes();
    }

    /** @param logAddress where the log was flushed to a moment ago */
    void measure(long logAddress) throws IOException {
        StoreConfig config = parts.config();
        long used = parts.files().bytes()
                + parts.index().runs().stream().mapToLong(Run::length).sum()
                + contents.bytes()
                + parts.spares().bytes()
                + parts.trash().bytesOnDisk()
                + (long) reserve.pieces() * config.reservePieceBytes();
        long free = Math.max(0, Math.min(parts.disk().freeBytes(), config.maxBytes() - used));
        long capacity = used + free;
        long margin = Math.clamp(capacity / 8, 4L * config.reservePieceBytes(), 64L * config.reservePieceBytes());
        // Writes resume only with some room, or they would stop again at once.
        boolean wasFull = reading.at(logAddress) == Space.FULL;
        long fullBelow = wasFull ? margin + margin / 4 : margin;
        // Nor should the warning come and go with each checkpoint.
        boolean wasLow = reading.at(logAddress) != Space.ENOUGH;
        long lowBelow = Math.max(2 * margin, capacity / 8) + (wasLow ? margin / 4 : 0);
        boolean isFull = reserve.takeDrawnOn() || wasFull && free >= fullBelow && reserve.pieces() < Reserve.MIN_PIECES;
        hasRoomToSpare = free >= fullBelow;
        reading = new Reading(used, free, logAddress + free - lowBelow, isFull ? 0 : logAddress + free - fullBelow);
    }

    /** The reserve grows and shrinks with the data, a piece at a time, so an empty node takes little. */
    void adjustReserve() throws IOException {
        long wanted = Math.clamp(
                parts.files().bytes() / 8 / parts.config().reservePieceBytes(), Reserve.MIN_PIECES, Reserve.MAX_PIECES);
        if (hasRoomToSpare && reserve.pieces() < wanted) {
            hasRoomToSpare = reserve.addPiece();
        } else if (hasRoomToSpare && reserve.pieces() > wanted * 3 / 2) {
            reserve.giveUpPiece(0);
        }
    }
}
