package quire.feature.tiering.backup;

import java.util.List;
import quire.model.JournalMessage;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.metadata.CommitFloor;
import quire.spi.MessageFamily;

/** The node that runs a restore has each journal's leader load its backup. Leaders also ask each other what they have saved. */
public sealed interface RestoreMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.CONTROL;
    }

    /**
     * @param backup the name of the one that the restore has checked
     * @param lost what the bucket can't give of its tables and groups' shards
     */
    record LoadBackup(
            int journal,
            long id,
            @Since(2) String backup,
            @Since(2) List<LostSpan> lost) implements RestoreMessage, JournalMessage {}

    record LostSpan(long pieceId, long from, long bytesBefore, long to, long bytesAfter, int lastEpoch) {
        void write(ByteWriter out) {
            out.int64(pieceId)
                    .int64(from)
                    .int64(bytesBefore)
                    .int64(to)
                    .int64(bytesAfter)
                    .int32(lastEpoch);
        }

        static LostSpan read(ByteReader in) {
            return new LostSpan(in.int64(), in.int64(), in.int64(), in.int64(), in.int64(), in.int32());
        }
    }

    /**
     * The numbers are all 0 if the journal had no backup.
     *
     * @param failure empty if it succeeded
     * @param reached how far the old journal had got
     * @param completeMillis the wall time before which it has every message that was to be tiered
     */
    record BackupLoaded(long id, String failure, CommitFloor reached, long completeMillis, long bytes)
            implements RestoreMessage, PeerReply {}

    /** It is answered only if each of these cleaned copies is in the journal's latest backup, or has been dropped. */
    record AwaitSaved(int journal, long id, List<Long> copyIds) implements RestoreMessage, JournalMessage {}

    record Saved(long id) implements RestoreMessage, PeerReply {}

    MessageFamily<RestoreMessage> FAMILY = new MessageFamily<>(RestoreMessage.class, 184, 191)
            .add(
                    186,
                    AwaitSaved.class,
                    (m, out) -> out.int32(m.journal()).int64(m.id()).list(m.copyIds(), (id, o) -> o.int64(id)),
                    in -> new AwaitSaved(in.int32(), in.int64(), in.list(ByteReader::int64)))
            .add(187, Saved.class, (m, out) -> out.int64(m.id()), in -> new Saved(in.int64()))
            .add(
                    184,
                    LoadBackup.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .string(m.backup())
                            .structs(m.lost(), LostSpan::write),
                    in -> new LoadBackup(in.int32(), in.int64(), in.string(), in.structs(LostSpan::read)))
            .add(
                    185,
                    BackupLoaded.class,
                    (m, out) -> out.int64(m.id())
                            .string(m.failure())
                            .struct(m.reached(), CommitFloor::write)
                            .int64(m.completeMillis())
                            .int64(m.bytes()),
                    in -> new BackupLoaded(
                            in.int64(), in.string(), in.struct(CommitFloor::read), in.int64(), in.int64()));
}
