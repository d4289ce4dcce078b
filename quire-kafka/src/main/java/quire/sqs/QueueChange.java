package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import quire.feature.queues.SqsTopics;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;

/** The attributes of one CreateQueue or SetQueueAttributes, as changes to a topic's settings. */
record QueueChange(Map<String, String> set, List<String> unset) {
    static final String CREATED = "sqs.created.seconds";
    static final String MODIFIED = "sqs.modified.seconds";
    static final String REDRIVE_POLICY = "RedrivePolicy";

    /** Amazon's attributes that Quire can't honour, unless they are empty or false. */
    static final Set<String> UNSUPPORTED = Set.of(
            "Policy",
            "RedriveAllowPolicy",
            "KmsMasterKeyId",
            "KmsDataKeyReusePeriodSeconds",
            "SqsManagedSseEnabled",
            "FifoQueue",
            "ContentBasedDeduplication",
            "DeduplicationScope",
            "FifoThroughputLimit");

    private static final int MOST_RECEIVES = 1000;
    private static final int USUAL_RECEIVES = 10;

    static QueueChange of(Map<String, String> attributes, SqsCall call) {
        var change = new QueueChange(new HashMap<>(), new ArrayList<>());
        attributes.forEach((name, value) -> change.add(name, value, call));
        return change;
    }

    private void add(String name, String value, SqsCall call) {
        for (QueueAttribute attribute : QueueAttribute.values()) {
            if (attribute.sqsName.equals(name)) {
                int number = Parameters.parse(
                        name, value, attribute.least, attribute.most, SqsError.INVALID_ATTRIBUTE_VALUE);
                set.put(attribute.setting, attribute.toSetting(number));
                return;
            }
        }
        if (name.equals(REDRIVE_POLICY)) {
            addRedrivePolicy(value, call);
        } else if (!UNSUPPORTED.contains(name)) {
            throw SqsError.INVALID_ATTRIBUTE_NAME.because(
                    "A queue can't be given the attribute " + SqsException.quote(name) + ".");
        } else if (!value.isEmpty() && !value.equalsIgnoreCase("false")) {
            throw SqsError.INVALID_ATTRIBUTE_NAME.because("Quire doesn't support the attribute " + name
                    + ". It has no FIFO queues, policies or encryption keys.");
        }
    }

    private void addRedrivePolicy(String json, SqsCall call) {
        if (json.isEmpty()) {
            unset.addAll(List.of(SqsTopics.DEAD_LETTER_TOPIC, SqsTopics.MAX_RECEIVES));
            return;
        }
        if (!(JsonForm.readObject(json.getBytes(UTF_8)) instanceof Parameters policy)) {
            throw SqsError.INVALID_PARAMETER_VALUE.because(
                    "RedrivePolicy must be a JSON object with a deadLetterTargetArn and a maxReceiveCount.");
        }
        if (!(policy.optionalText("deadLetterTargetArn") instanceof String arn
                && QueueNames.topicInArn(arn, call) instanceof String target)) {
            throw noTarget();
        }
        set.put(SqsTopics.DEAD_LETTER_TOPIC, target);
        set.put(
                SqsTopics.MAX_RECEIVES,
                Integer.toString(policy.optionalNumber("maxReceiveCount", 1, MOST_RECEIVES)
                        .orElse(USUAL_RECEIVES)));
        policy.requireNoOthers();
    }

    private static SqsException noTarget() {
        return SqsError.INVALID_PARAMETER_VALUE.because(
                "RedrivePolicy's deadLetterTargetArn must be the ARN of another of your queues, which exists.");
    }

    /** Only after a sync. Whoever names a dead-letter queue needs the right to write to it. */
    void requireTarget(String topicName, SqsCall call, QueueAccess queues) {
        if (set.get(SqsTopics.DEAD_LETTER_TOPIC) instanceof String target) {
            if (!call.may(AclOperation.WRITE, target)) {
                throw QueueAccess.denied(call, target, AclOperation.WRITE);
            }
            if (target.equals(topicName) || queues.find(call, target) == null) {
                throw noTarget();
            }
        }
    }

    boolean changesNothingOf(Topic topic) {
        Map<String, String> present = new HashMap<>(topic.settings());
        for (QueueAttribute attribute : QueueAttribute.values()) {
            present.put(attribute.setting, attribute.toSetting(attribute.of(topic)));
        }
        return present.entrySet().containsAll(set.entrySet()) && unset.stream().noneMatch(present::containsKey);
    }

    /** SQS's clients are never told who leads, so balancing may change that whoever writes. */
    Map<String, String> forNewTopic(long nowMillis) {
        Map<String, String> settings = new HashMap<>(set);
        settings.putIfAbsent(
                Topic.RETENTION_MS, QueueAttribute.RETENTION.toSetting(QueueAttribute.RETENTION.byDefault));
        settings.put(SqsTopics.TYPE, SqsTopics.STANDARD);
        settings.put(Topic.MAX_MESSAGE_BYTES, Integer.toString(MessageLayout.MAX_BYTES));
        settings.put(Topic.LEADER_MOVES, "true");
        settings.put(CREATED, Long.toString(nowMillis / 1000));
        return settings;
    }

    AdminCommand forExisting(Topic topic, long nowMillis) {
        Map<String, String> stamped = new HashMap<>(set);
        stamped.put(MODIFIED, Long.toString(nowMillis / 1000));
        return new AdminCommand.ConfigureTopic(topic.number(), stamped, unset);
    }
}
