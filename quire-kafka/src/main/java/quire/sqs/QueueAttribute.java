package quire.sqs;

import java.util.OptionalInt;
import quire.model.metadata.SqsSettings;
import quire.model.metadata.Topic;

/** The numeric attributes that a queue can be given, with SQS's limits, and the settings of its topic that hold them. */
enum QueueAttribute {
    DELAY("DelaySeconds", SqsSettings.DELAY_SECONDS, 0, 0, 900),
    MAX_MESSAGE_BYTES("MaximumMessageSize", "sqs.max.message.bytes", 1 << 20, 1024, 1 << 20),
    RETENTION("MessageRetentionPeriod", Topic.RETENTION_MS, 4 * 86_400, 60, 14 * 86_400),
    WAIT("ReceiveMessageWaitTimeSeconds", "sqs.wait.seconds", 0, 0, 20),
    VISIBILITY("VisibilityTimeout", SqsSettings.VISIBILITY_SECONDS, SqsSettings.USUAL_VISIBILITY_SECONDS, 0, 12 * 3600);

    final String sqsName;
    final String setting;
    final int byDefault;
    final int least;
    final int most;

    QueueAttribute(String sqsName, String setting, int byDefault, int least, int most) {
        this.sqsName = sqsName;
        this.setting = setting;
        this.byDefault = byDefault;
        this.least = least;
        this.most = most;
    }

    int of(Topic topic) {
        if (this == RETENTION) {
            return secondsOf(topic.retentionMillis());
        }
        return topic.settings().get(setting) instanceof String value ? Integer.parseInt(value) : byDefault;
    }

    /** A Kafka client can ask for a longer retention than SQS has, or for ever. */
    static int secondsOf(long retentionMillis) {
        return retentionMillis < 0 ? Integer.MAX_VALUE : Math.clamp(retentionMillis / 1000, 0, Integer.MAX_VALUE);
    }

    String toSetting(int value) {
        return Long.toString(this == RETENTION ? value * 1000L : value);
    }

    /** A request's own value for it, such as a message's delay. */
    OptionalInt in(Parameters parameters, String name) {
        return parameters.optionalNumber(name, least, most);
    }
}
