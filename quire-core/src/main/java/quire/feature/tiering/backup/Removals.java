package quire.feature.tiering.backup;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * When a journal last let go of each topic's messages, for whatever reason. Times are the journal's.
 *
 * @param knownFromMillis a topic that isn't listed has lost none since. 0 if that isn't known of any time.
 * @param unsaved of the pieces that have a size limit, and hold anything beyond their ends in the backup
 */
record Removals(long knownFromMillis, List<Removal> latest, List<Unsaved> unsaved) {
    static final Removals UNKNOWN = new Removals(0, List.of(), List.of());

    record Unsaved(long pieceId, long bytes) {
        void write(ByteWriter out) {
            out.int64(pieceId).int64(bytes);
        }

        static Unsaved read(ByteReader in) {
            return new Unsaved(in.int64(), in.int64());
        }
    }

    /** @param unsavedBytes the most that any of the topic's pieces holds beyond its end in the backup, which its size limit counts too */
    record Removal(long topicNumber, long timeMillis, boolean isTopicDeleted, long unsavedBytes) {
        void write(ByteWriter out) {
            out.int64(topicNumber).int64(timeMillis).bool(isTopicDeleted).int64(unsavedBytes);
        }

        static Removal read(ByteReader in) {
            return new Removal(in.int64(), in.int64(), in.bool(), in.int64());
        }
    }

    /** Whether the leader has followed the journal since it was empty. */
    boolean areKnownFromTheStart() {
        return knownFromMillis == 1;
    }

    void write(ByteWriter out) {
        out.int64(knownFromMillis).structs(latest, Removal::write).structs(unsaved, Unsaved::write);
    }

    static Removals read(ByteReader in) {
        return new Removals(in.int64(), in.structs(Removal::read), in.structs(Unsaved::read));
    }
}
