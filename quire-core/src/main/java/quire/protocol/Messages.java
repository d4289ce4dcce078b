package quire.protocol;

import quire.model.ByteReader;
import quire.model.Message;

/** Reads any message between nodes. */
public final class Messages {
    private Messages() {}

    public static Message read(ByteReader in) {
        int tag = in.int8();
        if (tag >= ControlMessage.FIRST_TAG) {
            return ControlMessage.read(tag, in);
        }
        if (tag >= StoredBytesMessage.FIRST_TAG) {
            return StoredBytesMessage.read(tag, in);
        }
        return tag >= CopyMessage.FIRST_TAG ? CopyMessage.read(tag, in) : ReplicationMessage.read(tag, in);
    }
}
