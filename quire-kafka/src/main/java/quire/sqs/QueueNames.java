package quire.sqs;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quire.kafka.InternalTopics;

/** A queue's name, and the URLs and ARNs that hold it. Their hosts and regions mean nothing when they come back. */
final class QueueNames {
    private static final Pattern NAME = Pattern.compile("[\\w-]{1,80}");
    private static final int ARN_PARTS = 6;

    private QueueNames() {}

    static String ofTopic(String topicName) {
        return topicName.substring(topicName.indexOf('.') + 1);
    }

    static String requireLegal(String name) {
        if (name.endsWith(".fifo")) {
            throw SqsError.INVALID_PARAMETER_VALUE.because("Quire has no FIFO queues, so a name can't end in .fifo.");
        }
        if (!NAME.matcher(name).matches() || InternalTopics.contains(name)) {
            throw SqsError.INVALID_PARAMETER_VALUE.because(
                    "A queue's name is 1 to 80 letters, digits, _ and -, and none of Kafka's internal topics'.");
        }
        return name;
    }

    /** Takes the parameter QueueUrl, which may also be a bare name. Another tenant's queue doesn't exist. */
    static String topicIn(Parameters parameters, SqsCall call) {
        String url = parameters.text("QueueUrl");
        String path = url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
        String name = path.substring(path.lastIndexOf('/') + 1);
        return topicOf(name, path.equals(name) || path.endsWith("/" + call.tenant + "/" + name), call);
    }

    static String topicOf(String name, boolean isOwn, SqsCall call) {
        if (!isOwn || !NAME.matcher(name).matches()) {
            throw missing();
        }
        return call.topicName(name);
    }

    /** Null unless it is the ARN of a queue that the caller's tenant could have. */
    static @Nullable String topicInArn(String arn, SqsCall call) {
        String[] parts = arn.split(":", ARN_PARTS);
        return parts.length == ARN_PARTS
                        && parts[0].equals("arn")
                        && parts[2].equals("sqs")
                        && parts[4].equals(call.tenant)
                        && NAME.matcher(parts[5]).matches()
                ? call.topicName(parts[5])
                : null;
    }

    /** Some frameworks look for these very words. */
    static SqsException missing() {
        return SqsError.QUEUE_DOES_NOT_EXIST.because("The specified queue does not exist.");
    }
}
