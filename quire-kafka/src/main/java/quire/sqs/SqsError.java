package quire.sqs;

/** SQS's errors. Each has a name in JSON, and an older one in XML, by which most SDKs still know it. */
enum SqsError {
    ACCESS_DENIED(403, "AccessDenied"),
    BATCH_ENTRY_IDS_NOT_DISTINCT(400, "BatchEntryIdsNotDistinct", "AWS.SimpleQueueService.BatchEntryIdsNotDistinct"),
    BATCH_REQUEST_TOO_LONG(400, "BatchRequestTooLong", "AWS.SimpleQueueService.BatchRequestTooLong"),
    EMPTY_BATCH_REQUEST(400, "EmptyBatchRequest", "AWS.SimpleQueueService.EmptyBatchRequest"),
    INCOMPLETE_SIGNATURE(400, "IncompleteSignature"),
    INTERNAL_FAILURE(500, "InternalFailure"),
    INVALID_ACTION(400, "InvalidAction"),
    INVALID_ATTRIBUTE_NAME(400, "InvalidAttributeName"),
    INVALID_ATTRIBUTE_VALUE(400, "InvalidAttributeValue"),
    INVALID_BATCH_ENTRY_ID(400, "InvalidBatchEntryId", "AWS.SimpleQueueService.InvalidBatchEntryId"),
    INVALID_CLIENT_TOKEN_ID(403, "InvalidClientTokenId"),
    INVALID_MESSAGE_CONTENTS(400, "InvalidMessageContents"),
    INVALID_PARAMETER_VALUE(400, "InvalidParameterValue"),
    MALFORMED_QUERY_STRING(400, "MalformedQueryString"),
    MESSAGE_NOT_INFLIGHT(400, "MessageNotInflight", "AWS.SimpleQueueService.MessageNotInflight"),
    MISSING_ACTION(400, "MissingAction"),
    MISSING_AUTHENTICATION_TOKEN(403, "MissingAuthenticationToken"),
    MISSING_PARAMETER(400, "MissingParameter"),
    OVER_LIMIT(400, "OverLimit"),
    QUEUE_DOES_NOT_EXIST(400, "QueueDoesNotExist", "AWS.SimpleQueueService.NonExistentQueue"),
    QUEUE_NAME_EXISTS(400, "QueueNameExists", "QueueAlreadyExists"),
    RECEIPT_HANDLE_IS_INVALID(400, "ReceiptHandleIsInvalid"),
    REQUEST_ENTITY_TOO_LARGE(413, "RequestEntityTooLarge"),
    REQUEST_EXPIRED(400, "RequestExpired"),
    /** Not a 4xx, as at Amazon, since that would end Celery's poll. */
    REQUEST_THROTTLED(503, "RequestThrottled"),
    SERIALIZATION(400, "SerializationException"),
    SERVICE_UNAVAILABLE(503, "ServiceUnavailable"),
    SIGNATURE_DOES_NOT_MATCH(403, "SignatureDoesNotMatch"),
    TOO_MANY_ENTRIES(400, "TooManyEntriesInBatchRequest", "AWS.SimpleQueueService.TooManyEntriesInBatchRequest"),
    UNSUPPORTED_OPERATION(400, "UnsupportedOperation", "AWS.SimpleQueueService.UnsupportedOperation");

    final int status;
    final String jsonName;
    final String xmlName;

    SqsError(int status, String name) {
        this(status, name, name);
    }

    SqsError(int status, String jsonName, String xmlName) {
        this.status = status;
        this.jsonName = jsonName;
        this.xmlName = xmlName;
    }

    String culprit() {
        return status < 500 ? "Sender" : "Receiver";
    }

    SqsException because(String reason) {
        return new SqsException(this, reason);
    }
}
