package quire.kafka.api.produce;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.BatchWriter;
import quire.broker.Broker;
import quire.kafka.Caller;
import quire.kafka.acl.LoginRights;
import quire.kafka.api.transaction.TransactionApis;
import quire.kafka.compat.ClientProfile;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;

/** InitProducerId. Like Kafka, it gives a producer without transactions a new id each time that it asks. */
public final class ProducerIdApi {
    private ProducerIdApi() {}

    public static ApiSpec spec(Broker broker) {
        return ApiSpec.of(
                ApiKeys.INIT_PRODUCER_ID,
                InitProducerIdRequestData.class,
                // Without an id, any right to write will do, which is no need of one resource.
                r -> RequiredAccess.transactionalIds(
                        AclOperation.WRITE,
                        Stream.ofNullable(r.transactionalId()).toList()),
                NameFields.of("transactionalId"),
                Cost.of(64 << 10, Cost.Reply.LIKE_REQUEST),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                (context, request) -> request.transactionalId() != null
                        ? new TransactionApis(broker).initProducer(context, request)
                        : start(
                                broker,
                                context.caller(),
                                ClientProfile.firstEpoch(context.clientSoftware(), request, context.version())));
    }

    private static CompletableFuture<InitProducerIdResponseData> start(Broker broker, Caller caller, short epoch) {
        return mayProduce(caller)
                ? newId(broker, caller).thenApply(id -> grant(id, epoch))
                : broker.sync().thenCompose(isCurrent -> answerAfterSync(broker, caller, epoch, isCurrent));
    }

    /** Clients take a refusal as final, and this node may not have heard of a grant before. */
    private static CompletableFuture<InitProducerIdResponseData> answerAfterSync(
            Broker broker, Caller caller, short epoch, boolean isCurrent) {
        return mayProduce(caller)
                ? newId(broker, caller).thenApply(id -> grant(id, epoch))
                : WatchedFuture.completedFuture(
                        refusal(isCurrent ? Errors.CLUSTER_AUTHORIZATION_FAILED : Errors.COORDINATOR_LOAD_IN_PROGRESS));
    }

    private static boolean mayProduce(Caller caller) {
        return caller.mayOnCluster(AclOperation.IDEMPOTENT_WRITE)
                || (caller.rights() instanceof LoginRights rights && rights.allowSomeWrite());
    }

    private static CompletableFuture<OptionalLong> newId(BatchWriter broker, Caller caller) {
        return caller.tenant() instanceof String tenant ? broker.newProducerId(tenant) : broker.newProducerId();
    }

    private static InitProducerIdResponseData grant(OptionalLong id, short epoch) {
        return id.isPresent()
                ? new InitProducerIdResponseData().setProducerId(id.getAsLong()).setProducerEpoch(epoch)
                : refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    private static InitProducerIdResponseData refusal(Errors error) {
        return new InitProducerIdResponseData().setErrorCode(error.code()).setProducerEpoch((short) -1);
    }
}
