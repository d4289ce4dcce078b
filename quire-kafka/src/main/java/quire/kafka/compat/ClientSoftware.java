package quire.kafka.compat;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * What a connection's greeting, its ApiVersions request, tells of its client. Only this class reads clients' names. Other code asks it
 * about a behaviour, or asks {@link ClientProfile} and {@link ConsumerProfile}, which also look at the request in hand.
 *
 * <p>An application can give librdkafka any name, so that client is also told by its versions. Another client may share those. So they
 * earn it the care that librdkafka needs, but nothing that would harm a client which only looks like it.
 */
public final class ClientSoftware {
    public static final String JAVA_NAME = "apache-kafka-java";

    /** Sarama gives it only if it is set to a recent version of Kafka. It is also its default client id. */
    private static final String SARAMA_NAME = "sarama";

    /** How its default client ids begin. */
    private static final String KAFKA_PYTHON_ID = "kafka-python";

    /** The client id of {@code quire bench}, which greets only once. */
    public static final String BENCH_ID = "quire-bench";

    private static final int NO_GREETING = -1;
    private static final int KAFKAJS_GREETING = 2;
    private static final int LIBRDKAFKA_GREETING = 3;

    /** librdkafka writes in the first up to 2.3, and in the second since. Others that greet as it does use the newest that they know. */
    private static final int OLDER_LIBRDKAFKA_PRODUCE = 7;

    private static final int NEWER_LIBRDKAFKA_PRODUCE = 10;

    /** kafkajs, Java before 2.4 and older Saramas, which don't name their software, write in this version at most. */
    private static final int LAST_UNNAMED_PRODUCE = 7;

    private static final int FIRST_SELF_THROTTLING_PRODUCE = 6;
    private static final int KAFKAJS_END_TRANSACTION = 1;
    private static final int KAFKAJS_METADATA = 6;
    private static final int KAFKAJS_FIND_COORDINATOR = 2;

    /** librdkafka's writes carry its {@code request.timeout.ms}, but it gives them up only after its {@code socket.timeout.ms}. */
    private static final int LIBRDKAFKA_REQUEST_MILLIS = 30_000;

    private static final int LIBRDKAFKA_SOCKET_MILLIS = 60_000;

    /** kafkajs's writes don't carry its {@code requestTimeout}. This is the shortest that the manual advises. */
    private static final int UNNAMED_TIMEOUT_MILLIS = 3000;

    /** A binding of librdkafka gives its own version first, as in {@code 2.14.0-rdkafka-2.14.1}. */
    private static final Pattern RELEASE = Pattern.compile("(?:.*rdkafka-)?(\\d{1,3})\\.(\\d{1,3})");

    /** Until a connection has greeted, which some clients' never do. */
    public static final ClientSoftware UNGREETED = new ClientSoftware(NO_GREETING, "", "");

    enum Name {
        NONE,
        JAVA,
        LIBRDKAFKA,
        SARAMA,
        OTHER
    }

    final Name name;
    private final int greetingVersion;
    private final String release;

    /** The name and the release are empty if the greeting has none. */
    public ClientSoftware(int greetingVersion, String name, String release) {
        this.greetingVersion = greetingVersion;
        this.name = recognise(name);
        this.release = release;
    }

    private static Name recognise(String name) {
        return switch (name) {
            case "" -> Name.NONE;
            case JAVA_NAME -> Name.JAVA;
            case SARAMA_NAME -> Name.SARAMA;
            // Its bindings give it their own names.
            default -> name.contains("rdkafka") || name.startsWith("confluent-kafka") ? Name.LIBRDKAFKA : Name.OTHER;
        };
    }

    boolean isAtLeast(int major, int minor) {
        Matcher numbers = RELEASE.matcher(release);
        return numbers.lookingAt()
                && 1000 * Integer.parseInt(numbers.group(1)) + Integer.parseInt(numbers.group(2))
                        >= 1000 * major + minor;
    }

    boolean hasGreeted() {
        return greetingVersion != NO_GREETING;
    }

    /** kafkajs greets only the first node that it meets. */
    boolean mayBeKafkajs() {
        return !hasGreeted() || greetingVersion == KAFKAJS_GREETING;
    }

    boolean isSarama(String clientId) {
        return name == Name.SARAMA || (!hasGreeted() && clientId.equals(SARAMA_NAME));
    }

    private boolean mayBeLibrdkafka() {
        return name == Name.LIBRDKAFKA
                || (greetingVersion == LIBRDKAFKA_GREETING && (name == Name.OTHER || name == Name.NONE));
    }

    boolean writesLikeLibrdkafka(int produceVersion) {
        return name == Name.LIBRDKAFKA
                || (mayBeLibrdkafka()
                        && (produceVersion == OLDER_LIBRDKAFKA_PRODUCE || produceVersion == NEWER_LIBRDKAFKA_PRODUCE));
    }

    /**
     * Whether the client is known to come to no harm when a partition goes to another node, as long as it writes with idempotence. Each
     * one here has a case in {@code MovingPartitionsTest}. Only Java's has been seen as a queue's worker.
     */
    boolean followsMoves(RequestHeader request) {
        return name == Name.JAVA
                || (name == Name.LIBRDKAFKA && request.apiKey() != ApiKeys.SHARE_FETCH)
                || isBench(request.clientId());
    }

    /** Whether a Metadata request may be kafkajs's, which needs {@link BrokerAliases}. A look-alike reaches its leaders by them too. */
    boolean skipsAnsweredBrokers(RequestHeader metadata) {
        return mayBeKafkajs()
                && metadata.apiVersion() == KAFKAJS_METADATA
                && !isSarama(metadata.clientId())
                && !metadata.clientId().startsWith(KAFKA_PYTHON_ID);
    }

    /** What the request shows its connection to be for. */
    public ClientRole roleShownBy(RequestHeader request, ByteBuffer body) {
        if (!mayBeKafkajs()) {
            return ClientRole.UNKNOWN;
        }
        return switch (request.apiKey()) {
            case PRODUCE, INIT_PRODUCER_ID, ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, TXN_OFFSET_COMMIT, END_TXN ->
                ClientRole.PRODUCER;
            // It asks any node before each step of a transaction. The kind of coordinator is the last field.
            case FIND_COORDINATOR ->
                request.apiVersion() == KAFKAJS_FIND_COORDINATOR
                                && body.hasRemaining()
                                && body.get(body.limit() - 1) == CoordinatorType.TRANSACTION.id()
                        ? ClientRole.PRODUCER
                        : ClientRole.UNKNOWN;
            case LIST_GROUPS,
                    DESCRIBE_GROUPS,
                    DELETE_GROUPS,
                    CREATE_TOPICS,
                    CREATE_PARTITIONS,
                    DELETE_TOPICS,
                    DELETE_RECORDS,
                    DESCRIBE_CONFIGS,
                    ALTER_CONFIGS -> ClientRole.ADMIN;
            default -> ClientRole.UNKNOWN;
        };
    }

    boolean isBench(String clientId) {
        return clientId.equals(BENCH_ID);
    }

    /** Whether a closed connection has it go on from its oldest unanswered message. Java sends its batches again in reverse. */
    public boolean resendsInOrder(int produceVersion) {
        return writesLikeLibrdkafka(produceVersion);
    }

    /** Whether it is known to close its connection when a write times out. kafkajs sends a copy on the same one. */
    public boolean hangsUpAtTimeout(int produceVersion) {
        return name == Name.JAVA || writesLikeLibrdkafka(produceVersion);
    }

    /** Whether it is expected to send nothing for as long as a reply to a write tells it. librdkafka doesn't, and kafka-python only looks as if it did. */
    public boolean keepsToThrottleTimes(int produceVersion) {
        return produceVersion >= FIRST_SELF_THROTTLING_PRODUCE
                && (name == Name.JAVA
                        || (name == Name.NONE && produceVersion <= LAST_UNNAMED_PRODUCE && !mayBeLibrdkafka()));
    }

    /** Whether a reply's throttle time also puts off the timeouts of its unanswered requests. */
    public boolean addsThrottleTimesToTimeouts() {
        return name == Name.JAVA && isAtLeast(3, 8);
    }

    /** After how long it is likely to give up a write that names this timeout. */
    public int writeTimeoutMillis(int produceVersion, int namedMillis) {
        if (writesLikeLibrdkafka(produceVersion)) {
            return namedMillis == LIBRDKAFKA_REQUEST_MILLIS ? LIBRDKAFKA_SOCKET_MILLIS : namedMillis;
        }
        return name == Name.NONE ? Math.min(namedMillis, UNNAMED_TIMEOUT_MILLIS) : namedMillis;
    }

    /** Whether it shows a group once though several nodes list it. */
    public boolean mergesListings(String clientId) {
        return name == Name.JAVA || name == Name.SARAMA || (name == Name.NONE && clientId.equals(SARAMA_NAME));
    }

    /** Sarama and the like take a refused listing for one without groups. */
    public boolean reportsRefusedListings(int listGroupsVersion) {
        return name == Name.JAVA || name == Name.LIBRDKAFKA || overlooksRefusedListings(listGroupsVersion);
    }

    /**
     * librdkafka's older call, the only one to list in version 0 after such a greeting, keeps just the outcome of the last
     * answer. It does notice one that is missing.
     */
    public boolean overlooksRefusedListings(int listGroupsVersion) {
        return listGroupsVersion == 0 && mayBeLibrdkafka();
    }

    /** Whether it asks the leader where a committed offset's epoch ended, and can then tell its application of a loss. */
    public boolean checksCommitsForTruncation() {
        return name == Name.JAVA;
    }

    /** kafkajs never sends an EndTxn twice, and can't go on if it gets no answer. */
    public boolean repeatsEndOfTransaction(int endTxnVersion) {
        return endTxnVersion > KAFKAJS_END_TRANSACTION || name != Name.NONE;
    }
}
