package quire.groups.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;
import quire.broker.FrontEndPeers;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.kafka.Caller;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;

/** Lists a caller's groups in some journals at the node that coordinates them, whether that is this one or another. */
public final class ShardListings {
    /** Of the questions between front ends. */
    public static final int KIND = 0;

    /** Of ListGroups, between nodes. */
    private static final short VERSION = 5;

    private final FrontEndPeers broker;
    private final Coordinator coordinator;

    public ShardListings(FrontEndPeers broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
    }

    /** Fails unless that node's followers confirm, after the call, that it coordinates them all. */
    CompletableFuture<List<ListedGroup>> list(
            int node, List<Integer> journals, Caller caller, ListGroupsRequestData request, Executor executor) {
        if (node == broker.nodeId()) {
            return coordinator.list(caller, request, journals);
        }
        byte[] question = new ByteWriter()
                .int32(KIND)
                .bool(caller.isUnrestricted())
                .string(Objects.requireNonNullElse(caller.tenant(), ""))
                .int64(caller.tenantId())
                .bytes(encode(request))
                .list(journals, (journal, out) -> out.int32(journal))
                .toArray();
        return broker.askFrontEnd(node, question)
                .thenApplyAsync(
                        answer -> new ListGroupsResponseData(
                                        accessorOf(answer.orElseThrow(Errors.COORDINATOR_NOT_AVAILABLE::exception)),
                                        VERSION)
                                .groups(),
                        executor);
    }

    /** @param in read as far as its kind */
    public CompletableFuture<byte[]> answer(ByteReader in) {
        boolean unrestricted = in.bool();
        String name = in.string();
        long tenantId = in.int64();
        var request = new ListGroupsRequestData(accessorOf(in.bytes()), VERSION);
        Tenants tenants = broker.cluster().catalog().tenants();
        Caller caller;
        if (unrestricted) {
            caller = Caller.ANYONE;
        } else if (tenants.named(name) instanceof Tenant tenant && tenant.id().value() == tenantId) {
            caller = Caller.wholeTenant(tenant, tenants);
        } else {
            return Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
        }
        return coordinator
                .list(caller, request, in.list(ByteReader::int32))
                .thenApplyAsync(groups -> encode(new ListGroupsResponseData().setGroups(groups)), coordinator.worker());
    }

    private static byte[] encode(Message message) {
        return MessageUtil.byteBufferToArray(
                MessageUtil.toByteBufferAccessor(message, VERSION).buffer());
    }

    private static ByteBufferAccessor accessorOf(byte[] bytes) {
        return new ByteBufferAccessor(ByteBuffer.wrap(bytes));
    }
}
