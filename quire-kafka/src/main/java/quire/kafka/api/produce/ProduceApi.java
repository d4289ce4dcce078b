package quire.kafka.api.produce;

import java.nio.ByteBuffer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.broker.Resends;
import quire.kafka.api.produce.unsequenced.UnsequencedWrites;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.compat.BrokerAliases;
import quire.kafka.compat.RefusalMemory;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.WriteDeadlines;
import quire.kafka.net.share.HugeRequests;
import quire.kafka.screen.ExcessiveRequestException;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.model.WatchedFuture;
import quire.model.codec.Lender;

/** One connection's Produce requests. */
public final class ProduceApi implements Endpoint {
    /** Kafka's default, unless the heap is small. A larger request closes its connection, as it does there. */
    private static final int MAX_FRAME_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8, HugeRequests.ABOVE_BYTES, 100 << 20);

    /** librdkafka sends a request for each partition, and all of them should share a commit. */
    private static final int MAX_UNANSWERED = 4096;

    private final PartitionLocator locator;
    private final ProducerSession session;

    private ProduceApi(PartitionLocator locator, Resends.Room room, UnsequencedWrites.Factory unsequenced) {
        this.locator = locator;
        session = new ProducerSession(room, unsequenced, locator);
    }

    public static ApiSpec spec(PartitionLocator locator, UnsequencedWrites.Factory unsequenced) {
        var memory = new RefusalMemory(Runtime.getRuntime().maxMemory() / 32);
        return ApiSpec.perConnection(
                ApiKeys.PRODUCE,
                NameFields.of("transactionalId", "topicData.name", "responses.name")
                        .and(NameFields.Kind.TEXT, "responses.partitionResponses.recordErrors.batchIndexErrorMessage"),
                Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST).pipelined(MAX_UNANSWERED),
                OnDisconnect.CARRY_OUT,
                (_, caller) -> new ProduceApi(
                        locator.namedBy(caller, AclOperation.WRITE), memory.of(caller.tenant()), unsequenced));
    }

    @Override
    public void serve(InFlightRequest request, ByteBuffer body) {
        if (request.isAbandoned()) {
            // What a client left behind may be its first write, and then nothing has told this endpoint.
            closed();
        }
        try {
            start(request, prepare(request, body, request.bufferOwner()));
        } catch (ExcessiveRequestException _) {
            prepareBesideLoop(
                    request, ByteBuffer.allocate(body.remaining()).put(body).flip());
        }
    }

    @Override
    public WriteDeadlines writeDeadlines() {
        return session.unsequenced();
    }

    @Override
    public void closed() {
        session.close();
    }

    private ProduceCall prepare(InFlightRequest request, ByteBuffer body, Lender owner) {
        var data = request.parse(new ProduceRequestData(), body);
        if (data.topicData().isEmpty()) {
            BrokerAliases.noteEmptyWrite(request);
        }
        return new ProduceCall(request, data, owner, locator, session);
    }

    private void start(InFlightRequest request, ProduceCall call) {
        session.noteConnectionOf(request);
        BrokerAliases.noteWrite(request, call.client());
        call.start();
    }

    /** An honest producer's topics can have names that are too slow to parse on the loop, so they get a second chance. */
    private void prepareBesideLoop(InFlightRequest request, ByteBuffer body) {
        request.holdOthersBack();
        WatchedFuture.supplyAsync(() -> prepare(request, body, Lender.NONE), request::inspect)
                .whenCompleteAsync(
                        (call, failure) -> {
                            request.letOthersStart();
                            if (failure == null) {
                                start(request, call);
                            } else if (failure.getCause() instanceof ExcessiveRequestException excess) {
                                request.refuse(body, excess);
                            } else {
                                request.giveUp(failure.toString());
                            }
                        },
                        request.loop());
    }
}
