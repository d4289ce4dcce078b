package quire.system.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.system.history.Event;
import quire.system.history.Event.Commit;
import quire.system.history.Event.CommittedOffset;
import quire.system.history.Event.CpuWait;
import quire.system.history.Event.EmptyRead;
import quire.system.history.Event.Fault;
import quire.system.history.Event.Finished;
import quire.system.history.Event.GapAccepted;
import quire.system.history.Event.InfersDelivery;
import quire.system.history.Event.KeepsQuorum;
import quire.system.history.Event.KeyWrite;
import quire.system.history.Event.LatestOffset;
import quire.system.history.Event.LeaderSeen;
import quire.system.history.Event.Mishap;
import quire.system.history.Event.MoveAsked;
import quire.system.history.Event.MoveStruck;
import quire.system.history.Event.MovesExpected;
import quire.system.history.Event.OffsetForTime;
import quire.system.history.Event.OutOfRange;
import quire.system.history.Event.Owned;
import quire.system.history.Event.PiecesSeen;
import quire.system.history.Event.Read;
import quire.system.history.Event.RecordsDeleted;
import quire.system.history.Event.StartOffset;
import quire.system.history.Event.TableRead;
import quire.system.history.Event.TopicCreated;
import quire.system.history.Event.UnknownTopic;
import quire.system.history.Event.Write;
import quire.system.history.Event.Writer;

/** Divides a history by partition, and puts each part through all the checks. */
public final class Checker {
    private final CheckReport report = new CheckReport();
    private final Events all = new Events();
    private final Map<String, Events> byPartition = new HashMap<>();
    private final Map<String, TopicCreated> topics = new HashMap<>();

    private Checker(List<Event> history) {
        for (Event event : history) {
            all.add(event);
            String partition = partitionOf(event);
            if (partition != null) {
                byPartition.computeIfAbsent(partition, _ -> new Events()).add(event);
            }
        }
        all.of(TopicCreated.class).forEach(created -> topics.put(created.topic(), created));
    }

    public static CheckReport check(List<Event> history) {
        return new Checker(history).run();
    }

    private CheckReport run() {
        summarise();
        var stalls = new StallCheck(all, report);
        var moves = new MoveCoverage();
        Set<String> inferringDelivery = all.of(InfersDelivery.class).stream()
                .map(InfersDelivery::writer)
                .collect(Collectors.toSet());
        byPartition.forEach((partition, events) -> {
            TopicCreated topic = topics.get(partition.substring(0, partition.lastIndexOf('-')));
            if (topic == null) {
                report.violation(Promise.HISTORY_IS_COMPLETE, 0, "no record of the creation of " + partition);
                return;
            }
            var messages = new MessageCheck(events, report);
            var offsets = new OffsetCheck(events, messages.run(), topic, report);
            offsets.run();
            offsets.checkThoseWithoutOffsets(messages.acknowledgedWithoutOffsets(), inferringDelivery);
            new CompactionCheck(events, report).run();
            LeaderCheck.run(events, report);
            GroupCheck.run(events, report);
            QueueCheck.run(events, report);
            new PieceCheck(events, topic, all.of(Fault.class), report).run();
            moves.add(events);
            stalls.check(events);
        });
        moves.summarise(all, report);
        CompactionCheck.summarise(all, report);
        new TransactionCheck(all, report).run();
        SqsCheck.run(all, report);
        stalls.summarise();
        for (UnknownTopic answer : all.of(UnknownTopic.class)) {
            TopicCreated created = topics.get(answer.topic());
            if (created != null && created.at() < answer.askedAt()) {
                report.violation(Promise.UNKNOWN_TOPIC_IS_TRUE, answer.at(), answer + " after " + created);
            }
        }
        all.of(Mishap.class).forEach(mishap -> report.violation(Promise.NO_MISHAPS, mishap.at(), mishap.what()));
        return report;
    }

    private void summarise() {
        List<Write> writes = all.of(Write.class);
        long acknowledged = writes.stream().filter(Write::acknowledged).count();
        if (acknowledged == 0 || all.of(Finished.class).isEmpty()) {
            report.violation(Promise.HISTORY_IS_COMPLETE, 0, "nothing was acknowledged, or the recorder didn't finish");
        }
        report.note("%,d partitions; %,d writes acknowledged, %,d without an offset; the others: %s"
                .formatted(
                        byPartition.size(),
                        acknowledged,
                        writes.stream()
                                .filter(write -> write.acknowledged() && write.offset() < 0)
                                .count(),
                        writes.stream()
                                .filter(write -> !write.acknowledged())
                                .collect(Collectors.groupingBy(Write::error, TreeMap::new, Collectors.counting()))));
        report.note("%,d messages read; %,d latest offsets; %,d start offsets (%,d past zero); %,d out of range"
                .formatted(
                        all.of(Read.class).stream()
                                .mapToLong(read -> read.messages().size())
                                .sum(),
                        all.of(LatestOffset.class).size(),
                        all.of(StartOffset.class).size(),
                        all.of(StartOffset.class).stream()
                                .filter(start -> start.offset() > 0)
                                .count(),
                        all.of(OutOfRange.class).size()));
        report.note("%,d offsets looked up by time; %,d deletions of records"
                .formatted(
                        all.of(OffsetForTime.class).size(),
                        all.of(RecordsDeleted.class).size()));
        List<Event.Delivery> deliveries = all.of(Event.Delivery.class);
        if (!deliveries.isEmpty()) {
            report.note("%,d deliveries to workers, %,d with a confirmed verdict; %,d dead letters"
                    .formatted(
                            deliveries.size(),
                            deliveries.stream()
                                    .filter(Event.Delivery::confirmed)
                                    .count(),
                            all.of(Event.DeadLetter.class).size()));
        }
        report.note("%,d group commits confirmed; %,d read back"
                .formatted(
                        all.of(Commit.class).stream().filter(Commit::confirmed).count(),
                        all.of(CommittedOffset.class).size()));
    }

    private static @Nullable String partitionOf(Event event) {
        return switch (event) {
            case Write e -> e.partition();
            case Read e -> e.partition();
            case KeyWrite e -> e.partition();
            case TableRead e -> e.partition();
            case LatestOffset e -> e.partition();
            case StartOffset e -> e.partition();
            case OffsetForTime e -> e.partition();
            case RecordsDeleted e -> e.partition();
            case OutOfRange e -> e.partition();
            case EmptyRead e -> e.partition();
            case LeaderSeen e -> e.partition();
            case Commit e -> e.partition();
            case CommittedOffset e -> e.partition();
            case Owned e -> e.partition();
            case Event.QueueExpected e -> e.partition();
            case Event.Job e -> e.partition();
            case Event.Delivery e -> e.partition();
            case Event.DeadLetter e -> e.partition();
            case MoveAsked e -> e.partition();
            case PiecesSeen e -> e.partition();
            case GapAccepted e -> e.partition();
            case TopicCreated _,
                    Writer _,
                    KeepsQuorum _,
                    InfersDelivery _,
                    CpuWait _,
                    MovesExpected _,
                    Event.Transaction _,
                    Event.CommittedRead _,
                    Event.PartDelivered _,
                    Event.TransactionalOffset _,
                    Event.SqsSend _,
                    Event.SqsDelivery _,
                    Event.SqsSettlement _,
                    MoveStruck _,
                    UnknownTopic _,
                    Fault _,
                    Mishap _,
                    Finished _ -> null;
        };
    }
}
