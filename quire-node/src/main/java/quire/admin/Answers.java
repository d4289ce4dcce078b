package quire.admin;

import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import quire.http.ApiException;

/** Waits for what Kafka's clients answer, and words their failures. */
public final class Answers {
    /** Less than a client waits before it tries again. */
    private static final int CHECK_MILLIS = 20;

    private Answers() {}

    /** Throws what the request failed with, unwrapped. */
    public static <T> T await(Future<T> answer) throws InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
        }
    }

    /** The same, but it ends early if the check throws. */
    public static <T> T await(Future<T> answer, Runnable check) throws InterruptedException {
        while (!answer.isDone()) {
            try {
                return answer.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                check.run();
            } catch (ExecutionException _) {
                break;
            }
        }
        return await(answer);
    }

    /** The same for a request about one topic, since Kafka's error doesn't name it. */
    public static <T> T await(String topic, Future<T> answer) throws InterruptedException {
        try {
            return await(answer);
        } catch (UnknownTopicOrPartitionException e) {
            throw noSuchTopic(topic);
        }
    }

    public static ApiException noSuchTopic(String topic) {
        return new ApiException(
                ApiException.NOT_FOUND,
                "there is no topic " + topic,
                "; see `quire topic list`, or `quire topic create " + topic + "`");
    }

    /** Without the wrappers that say nothing. */
    public static Throwable causeOf(KafkaException thrown) {
        Throwable cause = thrown;
        while (cause.getClass() == KafkaException.class && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return cause;
    }

    /** NOT_READY is shown as not-ready. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
