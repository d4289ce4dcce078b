package quire.model;

/** One row of metadata, as the controller changes it. */
public sealed interface Change {
    record Founded(long clusterId) implements Change {}

    /** In a controller's first commit, before it hands out any id. */
    record BeginTenure(long id, long nextTopicNumber, long nextProducerId) implements Change {}

    record BeginEra(Lineage.Era era) implements Change {}

    record PutNode(NodeInfo node) implements Change {}

    record RemoveNode(int node) implements Change {}

    record PutJournal(JournalRow row) implements Change {}

    record PutTopic(Topic topic) implements Change {}

    record RemoveTopic(long number) implements Change {}

    record ReserveProducerIds(long nextProducerId) implements Change {}

    record PutTenant(Tenant tenant) implements Change {}

    record RemoveTenant(String name) implements Change {}

    record PutReceipt(Receipt receipt) implements Change {}

    static void write(Change change, ByteWriter out) {
        switch (change) {
            case Founded(long clusterId) -> out.int8(0).int64(clusterId);
            case BeginTenure c ->
                out.int8(20).int64(c.id()).int64(c.nextTopicNumber()).int64(c.nextProducerId());
            case BeginEra(Lineage.Era era) -> era.write(out.int8(21));
            case PutNode(NodeInfo node) -> node.write(out.int8(1));
            case RemoveNode(int node) -> out.int8(2).int32(node);
            case PutJournal(JournalRow row) -> row.write(out.int8(3));
            case PutTopic(Topic topic) -> topic.write(out.int8(4));
            case RemoveTopic(long number) -> out.int8(5).int64(number);
            case ReserveProducerIds(long next) -> out.int8(6).int64(next);
            case PutTenant(Tenant tenant) -> tenant.write(out.int8(7));
            case RemoveTenant(String name) -> out.int8(8).string(name);
            case PutReceipt(Receipt receipt) -> receipt.write(out.int8(9));
        }
    }

    static Change read(ByteReader in) {
        int tag = in.int8();
        return switch (tag) {
            case 0 -> new Founded(in.int64());
            case 20 -> new BeginTenure(in.int64(), in.int64(), in.int64());
            case 21 -> new BeginEra(Lineage.Era.read(in));
            case 1 -> new PutNode(NodeInfo.read(in));
            case 2 -> new RemoveNode(in.int32());
            case 3 -> new PutJournal(JournalRow.read(in));
            case 4 -> new PutTopic(Topic.read(in));
            case 5 -> new RemoveTopic(in.int64());
            case 6 -> new ReserveProducerIds(in.int64());
            case 7 -> new PutTenant(Tenant.read(in));
            case 8 -> new RemoveTenant(in.string());
            case 9 -> new PutReceipt(Receipt.read(in));
            default -> throw new MalformedException("unknown kind of metadata change " + tag);
        };
    }
}
