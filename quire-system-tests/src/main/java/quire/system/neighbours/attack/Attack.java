package quire.system.neighbours.attack;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import quire.system.hostile.HostileTenant;
import quire.system.hostile.Misdeed;
import quire.system.hostile.StrangerAttack;
import quire.system.hostile.StrangerFlood;

/** The benchmark's cases, in the order in which they run. Each has a new tenant with the default quotas. */
public enum Attack {
    NONE(0),
    EXPLOSIVE_PATTERN(3),
    LARGE_OFFSET_METADATA(12),
    REPEATED_OFFSET_FETCH(12),
    REPEATED_TOPIC_PRODUCE(12),
    REPEATED_TOPIC_ALTER(12),
    MASS_TOPIC_CREATION(3),
    OVERSIZED_ALTER(12),
    TOPIC_CHURN(6),
    WAITING_JOINS(GroupAttacks.WAITING_JOINS),
    HALF_SENT_REQUESTS(180),
    UNREAD_REPLIES(180),
    MANY_PARTITIONS(24),
    MANY_MEMBERS(125_000),
    INFLATING_BATCHES(12),
    LARGEST_MESSAGES(12),
    FULL_QUOTA_WRITES(100),
    PRODUCER_CHURN(1000),
    ABANDONED_SEARCHES(24),
    ABSENT_GROUP_DELETIONS(12),
    SILENT_STRANGERS(5000),
    STRANGER_KEY_UPDATES(96),
    TENANT_KEY_UPDATES(12),
    PIPELINED_HTTP(3),
    UNFINISHED_PEER_HELLOS(10_000),
    SILENT_CROWD(8000),
    HELLO_CROWD(8000),
    SQS_SMALL_REQUESTS(1000),
    SQS_LARGE_MESSAGES(200),
    SQS_WITHOUT_A_KEY(1000),
    GENERATED(200),
    /** Last, since the disks stay full. */
    FILLING_DISKS(100);

    private static final int PEER_PORT = 1;
    static final int HTTP_PORT = 3;

    private final int leastSent;

    Attack(int leastSent) {
        this.leastSent = leastSent;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** How many times the usual length it needs. */
    public int lengths() {
        return switch (this) {
            case GENERATED -> 3;
            case MANY_MEMBERS, FILLING_DISKS -> 2;
            default -> 1;
        };
    }

    /** Whether the tally shows that the attack took place. */
    public boolean isShownBy(Map<String, Long> tally) {
        return tally.getOrDefault(AttackProcess.SENT, 0L) >= leastSent
                && switch (this) {
                    case NONE, WAITING_JOINS, UNREAD_REPLIES -> true;
                    case FULL_QUOTA_WRITES,
                            PRODUCER_CHURN,
                            ABANDONED_SEARCHES,
                            INFLATING_BATCHES,
                            LARGEST_MESSAGES,
                            LARGE_OFFSET_METADATA,
                            SQS_SMALL_REQUESTS,
                            SQS_LARGE_MESSAGES,
                            TOPIC_CHURN -> tally.containsKey(Attacker.SERVED);
                    case FILLING_DISKS -> tally.containsKey(Errors.KAFKA_STORAGE_ERROR.name());
                    default ->
                        tally.entrySet().stream()
                                .anyMatch(each -> !each.getKey().equals(AttackProcess.SENT) && each.getValue() > 0);
                };
    }

    void prepare(Attacker attacker) throws Exception {
        List<Integer> all = attacker.dialler.ports();
        switch (this) {
            case NONE -> {}
            case EXPLOSIVE_PATTERN -> GroupAttacks.explosivePattern(attacker);
            case LARGE_OFFSET_METADATA -> GroupAttacks.largeOffsetMetadata(attacker);
            case REPEATED_OFFSET_FETCH -> GroupAttacks.repeatedOffsetFetch(attacker);
            case REPEATED_TOPIC_PRODUCE -> ListAttacks.repeatedTopicProduce(attacker, 120_000);
            case REPEATED_TOPIC_ALTER -> ListAttacks.repeatedTopicAlter(attacker, 120_000);
            case MASS_TOPIC_CREATION -> ListAttacks.massTopicCreation(attacker, 100_000);
            case OVERSIZED_ALTER -> ListAttacks.repeatedTopicAlter(attacker, 1100);
            case TOPIC_CHURN -> ListAttacks.topicChurn(attacker);
            case WAITING_JOINS -> GroupAttacks.waitingJoins(attacker);
            case HALF_SENT_REQUESTS -> DataAttacks.halfSentRequests(attacker, 60);
            case UNREAD_REPLIES -> DataAttacks.unreadReplies(attacker, 60);
            case MANY_PARTITIONS -> ListAttacks.manyPartitions(attacker, 100_000);
            case MANY_MEMBERS -> GroupAttacks.manyMembers(attacker);
            case INFLATING_BATCHES -> DataAttacks.inflatingBatches(attacker);
            case LARGEST_MESSAGES -> DataAttacks.largestMessages(attacker);
            case FULL_QUOTA_WRITES -> DataAttacks.writeAtFullQuota(attacker);
            case PRODUCER_CHURN -> DataAttacks.producerChurn(attacker);
            case ABANDONED_SEARCHES -> DataAttacks.abandonedSearches(attacker);
            case ABSENT_GROUP_DELETIONS -> GroupAttacks.absentGroupDeletions(attacker);
            case SILENT_STRANGERS -> flood(attacker, StrangerAttack.SILENCE, all.getFirst(), 5000, 70, 0);
            case STRANGER_KEY_UPDATES ->
                all.forEach(port -> flood(attacker, StrangerAttack.KEY_UPDATES, port, 32, 0, 0));
            case TENANT_KEY_UPDATES ->
                attacker.repeatOnEachNode(4, connection -> {
                    attacker.count(AttackProcess.SENT);
                    connection.updateKeys();
                });
            case PIPELINED_HTTP ->
                all.forEach(port -> flood(attacker, StrangerAttack.PIPELINED_HTTP, port + HTTP_PORT, 1, 0, 0));
            case UNFINISHED_PEER_HELLOS ->
                flood(attacker, StrangerAttack.UNFINISHED_HELLO, all.getFirst() + PEER_PORT, 19_000, 0, 5000);
            case SILENT_CROWD -> flood(attacker, StrangerAttack.SILENCE, all.getFirst(), 8000, 5000, 0);
            case HELLO_CROWD -> flood(attacker, StrangerAttack.HELLO_THEN_SILENCE, all.getFirst(), 8000, 5000, 0);
            case SQS_SMALL_REQUESTS -> new SqsAttacks(attacker).smallRequests();
            case SQS_LARGE_MESSAGES -> new SqsAttacks(attacker).largeMessages();
            case SQS_WITHOUT_A_KEY -> new SqsAttacks(attacker).withoutAKey();
            case GENERATED -> generated(attacker);
            case FILLING_DISKS -> DataAttacks.fillDisks(attacker);
        }
    }

    private static void flood(
            Attacker attacker, StrangerAttack attack, int port, int atOnce, int addresses, int pauseMillis) {
        attacker.atStart(() -> {
            var flood = StrangerFlood.start(attack, port, atOnce, addresses, Duration.ofMillis(pauseMillis));
            attacker.count(AttackProcess.SENT, flood::connections);
            attacker.count("cut off", () -> flood.connections() - flood.openConnections());
        });
    }

    private static void generated(Attacker attacker) throws Exception {
        var tenant = new HostileTenant(attacker.dialler.login(), attacker.dialler.ports());
        List<Misdeed> misdeeds = tenant.misdeeds();
        attacker.atStart(() -> tenant.start(misdeeds, 128));
        attacker.count(AttackProcess.SENT, tenant::done);
        attacker.count("answered", tenant::answered);
    }
}
