package quire.system.differential.sequence;

import static org.apache.kafka.common.protocol.ApiKeys.*;

import java.util.List;

/**
 * Requests about groups. Group g mostly has the classic members m1 and m2, h has c1 and c2 of the consumer protocol, x has m1 and c1, and
 * k has only offsets.
 *
 * <p>Nothing here lets a coordinator decide by a random id or by the time: a protocol has two members at most, timeouts
 * are long, and the assignor is {@code range}.
 */
record GroupTemplates(Dice dice) {
    private static final int LONG_MILLIS = 1_200_000;

    List<Template> all() {
        return List.of(
                new Template(JOIN_GROUP, 9, _ -> join()),
                new Template(SYNC_GROUP, 6, _ -> sync()),
                new Template(HEARTBEAT, 3, _ -> "{%s,generationId:%s}".formatted(classicMember(), generation())),
                new Template(LEAVE_GROUP, 2, _ -> leave()),
                new Template(CONSUMER_GROUP_HEARTBEAT, 8, _ -> heartbeat()),
                new Template(OFFSET_COMMIT, 12, _ -> commit()),
                new Template(OFFSET_FETCH, 9, this::fetchOffsets),
                new Template(
                        OFFSET_DELETE,
                        2,
                        _ -> "{groupId:'%s',topics:%s}"
                                .formatted(
                                        dice.group(),
                                        dice.topics(topic -> "{name:'%s',partitions:%s}"
                                                .formatted(topic, dice.partitions("{partitionIndex:%d}"::formatted))))),
                new Template(
                        FIND_COORDINATOR,
                        2,
                        _ -> "{key:'%s',coordinatorKeys:%s}".formatted(dice.group(), dice.groups(Dice::quoted))),
                new Template(DESCRIBE_GROUPS, 3, _ -> describe("groups")),
                new Template(CONSUMER_GROUP_DESCRIBE, 2, _ -> describe("groupIds")),
                new Template(
                        LIST_GROUPS,
                        2,
                        _ -> "{statesFilter:%s,typesFilter:%s}"
                                .formatted(
                                        dice.pick("[]", "[]", "['Empty']", "['stable','Reconciling']", "['odd']"),
                                        dice.pick("[]", "[]", "['classic']", "['Consumer']"))),
                new Template(DELETE_GROUPS, 1, _ -> "{groupsNames:%s}".formatted(dice.groups(Dice::quoted))));
    }

    /** Half of the time, m2 calls itself a static member. */
    private String classicMember() {
        String group = dice.chance(75) ? "g" : dice.usually("x", "");
        String member = group.equals("x") ? "m1" : dice.pick("m1", "m1", "m2");
        return "groupId:'%s',memberId:'%s'%s"
                .formatted(
                        group,
                        dice.chance(95) ? member : "stranger",
                        member.equals("m2") && dice.chance(50) ? ",groupInstanceId:'m2'" : "");
    }

    private String generation() {
        return dice.usually("'current'", "'previous'", "-1", "99");
    }

    private String join() {
        return "{%s,sessionTimeoutMs:%s,rebalanceTimeoutMs:%d,protocolType:'%s',protocols:%s}"
                .formatted(
                        classicMember(),
                        dice.chance(96) ? LONG_MILLIS : dice.pick(1, 2 * LONG_MILLIS),
                        LONG_MILLIS,
                        dice.chance(96) ? "consumer" : dice.pick("other", ""),
                        dice.chance(96)
                                ? "[{name:'range',metadata:%s}]".formatted(dice.usually("['a']", "['b']"))
                                : dice.pick("[]", "[{name:'other',metadata:['a']}]"));
    }

    private String sync() {
        return "{%s,generationId:%s,protocolType:'consumer',protocolName:'%s',assignments:%s}"
                .formatted(
                        classicMember(),
                        generation(),
                        dice.usually("range", "other"),
                        dice.usually("[{memberId:'m1',assignment:[0,1]},{memberId:'m2',assignment:[2]}]", "[]"));
    }

    private String leave() {
        return "{groupId:'%s',memberId:'%s',members:%s}"
                .formatted(
                        dice.usually(dice.pick("g", "g", "x"), "h", "absent", ""),
                        dice.pick("m1", "m2"),
                        dice.usually(
                                Dice.list(dice.some("m1", "m2", "stranger"), "{memberId:'%s'}"::formatted),
                                "[{groupInstanceId:'m2'}]",
                                "[]"));
    }

    private String heartbeat() {
        String group = dice.chance(75) ? "h" : dice.usually("x", "");
        String member = group.equals("x") ? "c1" : dice.pick("c1", "c1", "c2");
        String who = "groupId:'%s',memberId:'%s'%s"
                .formatted(group, member, member.equals("c2") && dice.chance(50) ? ",instanceId:'c2'" : "");
        if (dice.chance(12)) {
            return "{%s,memberEpoch:%d}".formatted(who, dice.pick(-1, -1, -2));
        }
        return "{%s,memberEpoch:%s,rebalanceTimeoutMs:%d,subscribedTopicNames:%s,serverAssignor:'%s',topicPartitions:%s%s}"
                .formatted(
                        who,
                        dice.usually("'current'", "'previous'", "0", "99"),
                        LONG_MILLIS,
                        dice.usually("['a']", "['a','b']", "['b','c','absent']", "[]", "null"),
                        dice.chance(97) ? "range" : "absent",
                        dice.usually("'assigned'", "[]", "null"),
                        dice.chance(3) ? ",subscribedTopicRegex:'('" : "");
    }

    private String commit() {
        String who = switch (dice.group()) {
            // The group with no name would be shared by all sequences.
            case "g" ->
                classicMember().replace("groupId:''", "groupId:'g'") + ",generationIdOrMemberEpoch:" + generation();
            case "h" ->
                "groupId:'h',memberId:'%s',generationIdOrMemberEpoch:%s".formatted(dice.pick("c1", "c2"), generation());
            default -> "groupId:'%s'".formatted(dice.usually("k", "g", "h"));
        };
        // If a commit makes a group and then stores nothing, other groups' writes decide when that one shows.
        String tooLong = who.contains("'current'") ? "'too long'" : "''";
        String topics = dice.topics(topic -> "{name:'%s',topicId:'%1$s',partitions:%s}"
                .formatted(
                        topic,
                        dice.partitions(p ->
                                "{partitionIndex:%d,committedOffset:%d,committedLeaderEpoch:%d,committedMetadata:%s}"
                                        .formatted(
                                                p,
                                                dice.usually(dice.below(1000), -1, -5, 0),
                                                dice.pick(-1, 0, 7),
                                                dice.usually("''", "'note'", "'note'", "null", tooLong)))));
        return "{%s,retentionTimeMs:%d,topics:%s}".formatted(who, dice.pick(-1L, 2_592_000_000L), topics);
    }

    private String fetchOffsets(int version) {
        boolean all = version >= 2 && dice.chance(35);
        String indexes = dice.partitions(String::valueOf);
        String named = dice.topics(topic -> "{name:'%s',partitionIndexes:%s}".formatted(topic, indexes));
        String groups = dice.groups(group -> "{groupId:'%s',topics:%s%s}"
                .formatted(
                        group,
                        all ? "null" : named.replaceAll("name:('\\w+')", "name:$1,topicId:$1"),
                        dice.chance(10) ? ",memberId:'c1',memberEpoch:" + generation() : ""));
        return "{groupId:'%s',topics:%s,groups:%s,requireStable:%b}"
                .formatted(dice.group(), all ? "null" : named, groups, dice.chance(50));
    }

    private String describe(String field) {
        return "{%s:%s,includeAuthorizedOperations:%b}".formatted(field, dice.groups(Dice::quoted), dice.chance(10));
    }
}
