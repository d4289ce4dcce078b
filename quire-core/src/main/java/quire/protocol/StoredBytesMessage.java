package quire.protocol;

import java.util.List;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.MalformedException;
import quire.model.Message;

/** How a node learns what tenants store in the journals of which it has no replica. */
public sealed interface StoredBytesMessage extends Message {
    int FIRST_TAG = 28;

    @Override
    default Lane lane() {
        return Lane.BULK;
    }

    /** The asker names the journals, so that none is counted by two nodes that both believe that they lead it. */
    record WantStoredBytes(long id, List<TenantJournals> tenants) implements StoredBytesMessage {}

    record TenantJournals(String tenant, List<Integer> journals) {}

    /** @param bytes one number for each tenant in the question */
    record StoredBytes(long id, List<Long> bytes) implements StoredBytesMessage {}

    @Override
    default void write(ByteWriter out) {
        switch (this) {
            case WantStoredBytes m ->
                out.int8(FIRST_TAG)
                        .int64(m.id())
                        .list(
                                m.tenants(),
                                (row, o) -> o.string(row.tenant()).list(row.journals(), (id, o2) -> o2.int32(id)));
            case StoredBytes m -> out.int8(FIRST_TAG + 1).int64(m.id()).list(m.bytes(), (bytes, o) -> o.int64(bytes));
        }
    }

    static StoredBytesMessage read(int tag, ByteReader in) {
        return switch (tag - FIRST_TAG) {
            case 0 ->
                new WantStoredBytes(
                        in.int64(), in.list(i -> new TenantJournals(i.string(), i.list(ByteReader::int32))));
            case 1 -> new StoredBytes(in.int64(), in.list(ByteReader::int64));
            default -> throw new MalformedException("unknown kind of message about stored bytes " + tag);
        };
    }
}
