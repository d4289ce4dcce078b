package quire.system.differential;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where Quire may answer otherwise than Kafka. Each has a row in docs/use/compatibility.md, which gives the reason. */
enum ListedDifference {
    ACLS_THAT_CANNOT_MATCH(
            "CreateAcls .*errorCode", it -> it.is("NONE", "INVALID_REQUEST") && it.mentions("'User:nobody'")),
    DENIALS_OF_NO_TOPIC(
            "CreateAcls .*errorCode",
            it -> it.is("NONE", "INVALID_REQUEST")
                    && it.request()
                            .toString()
                            .matches(
                                    ".*resourceType:2,resourceName:'\\*',resourcePatternType:4,[^}]*permissionType:2}.*")),
    QUOTAS(
            "(Describe|Alter)ClientQuotas entries.*",
            it -> it.is("NONE", "CLUSTER_AUTHORIZATION_FAILED") || it.kafka().equals(Mismatch.ABSENT)),
    FEATURES(
            "ApiVersions (supported|finalized)Features.*",
            it -> !it.path().startsWith("finalizedFeatures[group.version]")),
    TOPIC_SETTINGS(
            "(CreateTopics|DescribeConfigs) .*configs.*",
            it -> !it.path().contains("[retention.")
                    && (it.quire().equals(Mismatch.ABSENT)
                            || it.path()
                                    .matches(
                                            ".*(readOnly|\\[(min.insync.replicas|flush.messages|flush.ms|max.message.bytes|file.delete.delay.ms|segment.index.bytes|leader.moves.enable)].*)"))),
    PLAIN_VALUES(
            "CreateTopics .*configs.*value", it -> it.kafka().replace(", ", ",").equals(it.quire())),
    THREE_REPLICAS("CreateTopics .*replicationFactor", it -> it.is("1", "3") && it.mentions("'few'")),
    SYNONYMS("DescribeConfigs .*synonyms.*", _ -> true),
    UNSUPPORTED_TOPICS(
            "(CreateTopics|IncrementalAlterConfigs) .*errorCode",
            it -> it.is("NONE", "INVALID_.*") && (it.mentions("'odd'") || it.mentions("'no.such'"))),
    FIRST_SEQUENCE(
            "Produce .*errorCode",
            it -> it.is("NONE", "OUT_OF_ORDER_SEQUENCE_NUMBER|NOT_ENOUGH_REPLICAS")
                    && "true".equals(it.kafkaFacts().get(it.beside("newProducer")))),
    APPEND_TIME_OF_A_RETRY("Produce .*logAppendTimeMs", it -> it.is("\\d+", "-1")),
    BATCH_CUT_SHORT("Produce .*errorCode", it -> it.is("INVALID_RECORD", "CORRUPT_MESSAGE") && it.mentions("'cut'")),
    START_BESIDE_A_REFUSAL(
            "Produce .*logStartOffset",
            it -> it.is("\\d+", "-1") && !it.eitherBeside("errorCode").equals("NONE")),
    TWO_FAULTS(
            "(Produce|Fetch|ListOffsets|CreateTopics|.*AlterConfigs) .*errorCode",
            it -> it.isEither(
                            "UNKNOWN_TOPIC.*|TOPIC_ALREADY_EXISTS",
                            "INVALID_.*|UNSUPPORTED_.*|CORRUPT_MESSAGE|MESSAGE_TOO_LARGE")
                    || it.isEither("UNSUPPORTED_COMPRESSION_TYPE", "INVALID_RE.*|MESSAGE_TOO_LARGE")
                    || it.is("INVALID_RECORD", "INVALID_REQUIRED_ACKS")
                    || it.is("INVALID_CONFIG|INVALID_PARTITIONS", "INVALID_REPLICATION_FACTOR|INVALID_PARTITIONS")
                    || it.is("UNSUPPORTED_VERSION", ".*_LEADER_EPOCH")
                    || it.is("INVALID_FETCH_SESSION_EPOCH", "FETCH_SESSION_TOPIC_ID_ERROR")),
    LARGEST_DELETED_TIMESTAMP(
            "ListOffsets .*",
            it -> it.mentions("timestamp:-3") && "true".equals(it.kafkaFacts().get(it.beside("isDeleted")))),
    PRODUCERS_LAST_TIMESTAMP(
            "DescribeProducers .*lastTimestamp",
            it -> it.is("\\d+", "\\d+") && Long.parseLong(it.quire()) > Long.parseLong(it.kafka())),
    ELECTIONS("ElectLeaders .*errorCode", it -> it.is("ELECTION_NOT_NEEDED", "PREFERRED_LEADER_NOT_AVAILABLE")),
    PRODUCERS_OF_DELETED_MESSAGES(
            "DescribeProducers .*activeProducers.*",
            it -> it.kafka().equals(Mismatch.ABSENT)
                    && "true".equals(it.quireFacts().get(it.beside("mayBeDeleted")))),

    OLD_RETRIES(
            "Produce .*errorCode",
            it -> it.is("OUT_OF_ORDER_SEQUENCE_NUMBER", "NONE|DUPLICATE_SEQUENCE_NUMBER") && it.mentions("'older'")),
    UNACKNOWLEDGED_FAILURES("Metadata unanswered", it -> it.kafka().equals("closed") && it.mentions("{topics:[]}")),
    DELETED_IN_A_SESSION(
            "Fetch .*errorCode",
            it -> it.is("UNKNOWN_TOPIC_OR_PARTITION|INCONSISTENT_TOPIC_ID", "UNKNOWN_TOPIC_ID")
                    && it.mentions("sessionId")),
    STARTS_IN_A_SESSION(
            "Fetch .*partitions.errorCode",
            it -> it.isEither("NONE", "\\(absent\\)")
                    && it.mentions("sessionId")
                    && it.eitherBeside("records").isEmpty()
                    && !it.eitherBeside("logStartOffset").equals("0")),
    CLIENT_SOFTWARE("ApiVersions errorCode", it -> it.is("INVALID_REQUEST", "NONE")),
    PROMPT_HEARTBEATS("ConsumerGroupHeartbeat heartbeatIntervalMs", it -> it.is("5000", "250")),
    SIZES(
            "DescribeLogDirs .*partitionSize",
            it -> it.is("\\d+", "\\d+") && Long.parseLong(it.quire()) < Long.parseLong(it.kafka())),

    // These excuse no mismatch. The test keeps clear of them, since too much would differ afterwards.
    REUSED_SEQUENCES,
    BARE_GROUPS,
    INHERITED_SETTINGS,
    PASSED_OVER_PARTITIONS,
    SESSIONS_BY_CONNECTION,
    MARKERS,
    OVERTAKEN_OFFSETS,

    /** Nor does this. The client goes back to such a batch, and its second answer must be Kafka's. */
    EARLY_BATCHES;

    private final Pattern field;
    private final Predicate<Mismatch> applies;

    ListedDifference() {
        this("", _ -> false);
    }

    ListedDifference(String field, Predicate<Mismatch> applies) {
        this.field = Pattern.compile(field);
        this.applies = applies;
    }

    static Optional<ListedDifference> covering(Mismatch mismatch) {
        String field = mismatch.field();
        return Stream.of(values())
                .filter(listed -> listed.field.matcher(field).matches() && listed.applies.test(mismatch))
                .findFirst();
    }

    /** Whether the two sides hold different things afterwards, so that the sequence can't go on. */
    boolean endsSequence() {
        return this == FIRST_SEQUENCE || this == DENIALS_OF_NO_TOPIC;
    }
}
