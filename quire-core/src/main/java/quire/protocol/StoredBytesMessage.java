package quire.protocol;

import java.util.List;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.Message;

/** How a node learns what tenants store in the journals of which it has no replica. */
public sealed interface StoredBytesMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.BULK;
    }

    /** The asker names the journals, so that none is counted by two nodes that both believe that they lead it. */
    record WantStoredBytes(long id, List<TenantJournals> tenants) implements StoredBytesMessage {}

    record TenantJournals(String tenant, List<Integer> journals) {
        void write(ByteWriter out) {
            out.string(tenant).list(journals, (item, o) -> o.int32(item));
        }

        static TenantJournals read(ByteReader in) {
            return new TenantJournals(in.string(), in.list(ByteReader::int32));
        }
    }

    /** @param bytes one number for each tenant in the question */
    record StoredBytes(long id, List<Long> bytes) implements StoredBytesMessage {}
}
