package quire.feature.tiering.backup;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Turns a journal's times into wall times that aren't too late. The journal's clock stands still while it has no leader, so this counts
 * forward from a moment at which both were read.
 *
 * @param readings for some of the journal's times, a wall time that had come by then
 */
record WallTimes(NavigableMap<Long, Long> readings) {
    /** S3 refuses the requests of a node whose clock is further out. */
    static final long MAX_DOUBT_MILLIS = 15 * 60_000;

    static final WallTimes NONE = new WallTimes(Collections.emptyNavigableMap());

    /** Earlier readings are lowered to fit, since their clock may have been ahead. */
    WallTimes with(long steadyMillis, long wallMillis) {
        var more = new TreeMap<>(readings);
        more.putIfAbsent(steadyMillis, wallMillis);
        more.headMap(steadyMillis, true).replaceAll((then, wall) -> Math.min(wall, wallMillis - (steadyMillis - then)));
        return new WallTimes(more);
    }

    /** Adds those of earlier leaders. Only the latest backup has been read, so only its own leader's clock can be judged. */
    WallTimes withBackups(List<BackupName> names, BackupName latest, long doubtMillis) {
        var more = new TreeMap<>(readings);
        names.forEach(name -> more.putIfAbsent(
                name.steadyMillis(), name.wallMillis() - (name.epoch() == latest.epoch() ? 0 : MAX_DOUBT_MILLIS)));
        return new WallTimes(more).with(latest.steadyMillis(), latest.wallMillis() - doubtMillis);
    }

    /** 0 if it is before every reading. */
    long at(long steadyMillis) {
        var then = readings.floorEntry(steadyMillis);
        return then == null ? 0 : then.getValue() + steadyMillis - then.getKey();
    }
}
