package quire.sqs;

import java.util.Map;

/** One of SQS's two encodings. Requests and results have JSON's names and shapes in both. */
sealed interface WireForm permits JsonForm, QueryForm {

    /** Ten messages with ten attributes each need about 600. */
    int MAX_VALUES = 2000;

    record Parsed(String action, Parameters parameters) {}

    String contentType();

    /** @throws SqsException if it is malformed */
    Parsed parse(RequestHead head, byte[] body);

    /** @param result its values are strings, booleans, and lists and maps of such. It is empty if the action has none. */
    byte[] write(String action, Map<String, Object> result, String requestId);

    byte[] write(SqsException refusal, String requestId);
}
