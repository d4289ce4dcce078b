package quire.kafka.api.transaction;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.feature.transactions.protocol.Ruling;
import quire.kafka.RequestContext;
import quire.kafka.cluster.StaleMetadataException;

/** Puts a coordinator's rulings in the terms that each request's clients understand. */
public final class TransactionErrors {
    private static final int FIRST_INIT_WITH_FENCED = 4;
    private static final int FIRST_OTHER_WITH_FENCED = 2;
    private static final int FIRST_COMMIT_WITH_ABORTABLE = 4;

    private TransactionErrors() {}

    /** For a request to the transaction's coordinator. */
    public static Errors of(Ruling ruling, RequestContext context) {
        int firstWithFenced = context.header().apiKey() == ApiKeys.INIT_PRODUCER_ID
                ? FIRST_INIT_WITH_FENCED
                : FIRST_OTHER_WITH_FENCED;
        return switch (ruling) {
            case GRANTED -> Errors.NONE;
            case NOT_COORDINATOR -> Errors.NOT_COORDINATOR;
            case OVERTAKEN -> throw new StaleMetadataException("its producer may have gone on by another connection");
            case BUSY -> Errors.CONCURRENT_TRANSACTIONS;
            case UNKNOWN_PRODUCER -> Errors.INVALID_PRODUCER_ID_MAPPING;
            case FENCED, EPOCH_ENDED ->
                context.version() >= firstWithFenced ? Errors.PRODUCER_FENCED : Errors.INVALID_PRODUCER_EPOCH;
            case INVALID_STATE -> Errors.INVALID_TXN_STATE;
            case OVER_QUOTA -> Errors.POLICY_VIOLATION;
        };
    }

    /** For TxnOffsetCommit, which has reached the group's coordinator whether or not that can reach the transaction's. */
    public static Errors ofOffsetCommit(Ruling ruling, RequestContext context) {
        return switch (ruling) {
            case NOT_COORDINATOR, BUSY, OVERTAKEN -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            case FENCED, EPOCH_ENDED -> Errors.INVALID_PRODUCER_EPOCH;
            case INVALID_STATE ->
                context.version() >= FIRST_COMMIT_WITH_ABORTABLE
                        ? Errors.TRANSACTION_ABORTABLE
                        : Errors.INVALID_TXN_STATE;
            case GRANTED, UNKNOWN_PRODUCER, OVER_QUOTA -> of(ruling, context);
        };
    }
}
