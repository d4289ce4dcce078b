package quire.model;

import java.util.List;
import java.util.Map;

/** Something asked of the controller. A {@link Receipt} keeps it from being carried out twice. */
public sealed interface AdminCommand
        permits AdminCommand.CreateTopic,
                AdminCommand.DeleteTopic,
                AdminCommand.GrowTopic,
                AdminCommand.ConfigureTopic,
                AdminCommand.ReserveProducerIds,
                AdminCommand.SetDuty,
                AdminCommand.AcceptLoss,
                AdminCommand.Sync,
                TenantCommand {
    /**
     * The caller has validated the name and settings.
     *
     * @param salt random; becomes half of the topic's id, and tells a retry from a clash
     * @param tenantId of the tenant that asks, which must still exist; {@link TenantId#NONE} if no tenant does
     */
    record CreateTopic(String name, int partitions, Map<String, String> settings, long salt, long tenantId)
            implements AdminCommand {
        public CreateTopic(String name, int partitions, Map<String, String> settings, long salt) {
            this(name, partitions, settings, salt, TenantId.NONE);
        }
    }

    record DeleteTopic(long number) implements AdminCommand {}

    record GrowTopic(long number, int partitions) implements AdminCommand {}

    record ConfigureTopic(long number, Map<String, String> set, List<String> unset) implements AdminCommand {}

    /** The result's value is the first id of the block. */
    record ReserveProducerIds(int count) implements AdminCommand {}

    record SetDuty(int node, NodeInfo.Duty duty) implements AdminCommand {}

    /** Lets a waiting journal go on with the longest log that can be reached, even if that loses messages. */
    record AcceptLoss(int journal) implements AdminCommand {}

    /** Changes nothing. Like every command, it is answered only once the asking node has all earlier changes. */
    record Sync() implements AdminCommand {}

    static void write(AdminCommand command, ByteWriter out) {
        switch (command) {
            case CreateTopic c ->
                out.int8(0)
                        .string(c.name())
                        .int32(c.partitions())
                        .strings(c.settings())
                        .int64(c.salt())
                        .int64(c.tenantId());
            case DeleteTopic c -> out.int8(1).int64(c.number());
            case GrowTopic c -> out.int8(2).int64(c.number()).int32(c.partitions());
            case ConfigureTopic c ->
                out.int8(3).int64(c.number()).strings(c.set()).list(c.unset(), (key, o) -> o.string(key));
            case ReserveProducerIds c -> out.int8(4).int32(c.count());
            case SetDuty c -> out.int8(5).int32(c.node()).constant(c.duty());
            case AcceptLoss c -> out.int8(6).int32(c.journal());
            case Sync _ -> out.int8(7);
            case TenantCommand c -> TenantCommand.write(c, out);
        }
    }

    static AdminCommand read(ByteReader in) {
        int tag = in.int8();
        return switch (tag) {
            case 0 -> new CreateTopic(in.string(), in.int32(), in.strings(), in.int64(), in.int64());
            case 1 -> new DeleteTopic(in.int64());
            case 2 -> new GrowTopic(in.int64(), in.int32());
            case 3 -> new ConfigureTopic(in.int64(), in.strings(), in.list(ByteReader::string));
            case 4 -> new ReserveProducerIds(in.int32());
            case 5 -> new SetDuty(in.int32(), in.constant(NodeInfo.Duty.values()));
            case 6 -> new AcceptLoss(in.int32());
            case 7 -> new Sync();
            default -> TenantCommand.read(tag, in);
        };
    }
}
