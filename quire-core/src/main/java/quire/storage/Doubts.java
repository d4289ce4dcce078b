package quire.storage;

import quire.model.Coded;

/**
 * What may be wrong with the index since damage was found. Checkpoints keep it, so that a restart doesn't forget. The
 * background thread changes it, and any may ask.
 */
final class Doubts {
    /** The order is part of the checkpoint's format. */
    enum Level implements Coded {
        NONE(0),
        /** Batches may have been lost with their index entries. The {@link HoleAudit} finds out which. */
        HOLES(1),
        /** Entries were lost, though their batches may be here. An {@link IndexRebuild} restores them. */
        INDEX_INCOMPLETE(2);

        private final int code;

        Level(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    private volatile Level level;
    private long raised;

    Doubts(Level level) {
        this.level = level;
    }

    Level level() {
        return level;
    }

    /** Changes whenever there is new cause, which an audit or rebuild that is under way may have passed by. */
    long raised() {
        return raised;
    }

    void suspectHoles() {
        if (level != Level.INDEX_INCOMPLETE) {
            level = Level.HOLES;
            raised++;
        }
    }

    void indexLost() {
        level = Level.INDEX_INCOMPLETE;
        raised++;
    }

    void lowerTo(Level lower) {
        level = lower;
        raised++;
    }
}
