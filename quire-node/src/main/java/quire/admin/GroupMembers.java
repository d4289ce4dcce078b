package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;

/** A consumer group as its coordinator describes it. */
record GroupMembers(GroupType type, GroupState state, int coordinator, List<Assigned> members) {
    /** A classic group's leader writes it, and may name millions of partitions that don't exist. So they are visited, not collected. */
    interface Assignment {
        void forEach(ObjIntConsumer<String> visitor);
    }

    record Assigned(GroupDetails.Member member, Assignment assignment) {}

    static GroupMembers of(ConsumerGroupDescribeResponseData.DescribedGroup group, int coordinator) {
        List<Assigned> members = group.members().stream()
                .map(member -> new Assigned(
                        new GroupDetails.Member(member.memberId(), member.clientId(), member.clientHost()),
                        visitor -> visit(member.assignment(), visitor)))
                .toList();
        return new GroupMembers(GroupType.CONSUMER, GroupState.parse(group.groupState()), coordinator, members);
    }

    static GroupMembers of(DescribeGroupsResponseData.DescribedGroup group, int coordinator) {
        boolean hasConsumers = group.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE);
        List<Assigned> members = group.members().stream()
                .map(member -> new Assigned(
                        new GroupDetails.Member(member.memberId(), member.clientId(), member.clientHost()),
                        visitor -> visit(hasConsumers ? member.memberAssignment() : new byte[0], visitor)))
                .toList();
        return new GroupMembers(GroupType.CLASSIC, GroupState.parse(group.groupState()), coordinator, members);
    }

    private static void visit(ConsumerGroupDescribeResponseData.Assignment assignment, ObjIntConsumer<String> visitor) {
        for (var topic : assignment.topicPartitions()) {
            topic.partitions().forEach(partition -> visitor.accept(topic.topicName(), partition));
        }
    }

    /** Every version begins with its number (2 bytes), and a list of topics, each with a list of partitions. */
    private static void visit(byte[] assignment, ObjIntConsumer<String> visitor) {
        ByteBuffer in = ByteBuffer.wrap(assignment);
        try {
            in.getShort();
            for (int topics = in.getInt(); topics > 0; topics--) {
                byte[] name = new byte[Short.toUnsignedInt(in.getShort())];
                in.get(name);
                String topic = new String(name, UTF_8);
                for (int partitions = in.getInt(); partitions > 0; partitions--) {
                    visitor.accept(topic, in.getInt());
                }
            }
        } catch (BufferUnderflowException _) {
            // It is empty during a rebalance, and nothing obliges a member to send sense.
        }
    }
}
