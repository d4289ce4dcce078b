package quire.system.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import quire.system.history.Event.CommittedRead;
import quire.system.history.Event.PartDelivered;
import quire.system.history.Event.Read;
import quire.system.history.Event.Transaction;
import quire.system.history.Event.TransactionPart;
import quire.system.history.Event.TransactionalOffset;

/** Takes the final read to say which transactions committed, and holds the writers' answers, the groups' offsets and all other reads against that. */
final class TransactionCheck {
    private record Name(String writer, long number) {}

    private record Cursor(String reader, String partition) {}

    private final Events all;
    private final CheckReport report;
    private final Map<Name, Transaction> transactions = new HashMap<>();
    private final Map<String, List<TransactionPart>> finalReads = new HashMap<>();

    /** The parts of each that the final read has. */
    private final Map<Name, Set<Integer>> committed = new HashMap<>();

    TransactionCheck(Events all, CheckReport report) {
        this.all = all;
        this.report = report;
    }

    void run() {
        all.of(Transaction.class).forEach(each -> transactions.put(new Name(each.writer(), each.number()), each));
        List<CommittedRead> reads = all.of(CommittedRead.class);
        if (transactions.isEmpty() && reads.isEmpty()) {
            return;
        }
        reads.stream()
                .filter(read -> read.reader().equals(Read.FINAL_READER))
                .forEach(read -> finalReads
                        .computeIfAbsent(read.partition(), _ -> new ArrayList<>())
                        .addAll(read.parts()));
        finalReads.values().forEach(this::noteCommitted);
        transactions.forEach(this::checkWhole);
        Map<Cursor, Integer> seen = new HashMap<>();
        reads.forEach(read -> checkRead(read, seen));
        checkDeliveries();
        all.of(TransactionalOffset.class).forEach(this::checkOffset);
        summarise();
    }

    private void noteCommitted(List<TransactionPart> ofPartition) {
        var order = Comparator.comparingLong(TransactionPart::number).thenComparingInt(TransactionPart::part);
        Map<String, TransactionPart> lastByWriter = new HashMap<>();
        for (TransactionPart part : ofPartition) {
            if (!committed
                    .computeIfAbsent(new Name(part.writer(), part.number()), _ -> new HashSet<>())
                    .add(part.part())) {
                report.violation(Promise.NO_DUPLICATES, 0, part + " is there twice");
            } else if (lastByWriter.put(part.writer(), part) instanceof TransactionPart last
                    && order.compare(last, part) > 0) {
                report.violation(Promise.WRITES_IN_ORDER, 0, part + " comes after " + last);
            }
        }
    }

    private void checkWhole(Name name, Transaction transaction) {
        Set<Integer> parts = committed.getOrDefault(name, Set.of());
        if (!parts.isEmpty() && parts.size() < transaction.partitions().size()) {
            report.violation(
                    Promise.TRANSACTIONS_ARE_ATOMIC, transaction.at(), transaction + " has only parts " + parts);
        } else if (parts.isEmpty() && transaction.confirmed()) {
            report.violation(Promise.NOTHING_LOST, transaction.at(), transaction + " is missing");
        }
    }

    /** @param seen how many parts each reader has had, or -1 once it has been reported */
    private void checkRead(CommittedRead read, Map<Cursor, Integer> seen) {
        List<TransactionPart> expected = finalReads.getOrDefault(read.partition(), List.of());
        var cursor = new Cursor(read.reader(), read.partition());
        for (TransactionPart part : read.parts()) {
            int index = seen.getOrDefault(cursor, 0);
            boolean isNext =
                    index >= 0 && index < expected.size() && expected.get(index).equals(part);
            seen.put(cursor, isNext ? index + 1 : -1);
            if (!(transactions.get(new Name(part.writer(), part.number())) instanceof Transaction transaction
                    && part.part() < transaction.partitions().size()
                    && transaction.partitions().get(part.part()).equals(read.partition()))) {
                report.violation(
                        Promise.NOTHING_CHANGED_OR_INVENTED,
                        read.at(),
                        cursor + " got " + part + ", which was never written there");
            } else if (read.at() < transaction.commitAskedAt()) {
                report.violation(
                        Promise.ONLY_COMMITTED_IS_SHOWN, read.at(), cursor + " got " + part + " of " + transaction);
            } else if (!isNext && index >= 0) {
                report.violation(
                        Promise.READS_WITHOUT_GAPS,
                        read.at(),
                        cursor + " got " + part + ", which doesn't come next in the final read");
            }
        }
    }

    private void checkDeliveries() {
        Set<TransactionPart> shown =
                finalReads.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        for (PartDelivered delivery : all.of(PartDelivered.class)) {
            Transaction transaction = transactions.get(
                    new Name(delivery.part().writer(), delivery.part().number()));
            if (transaction == null
                    || delivery.at() < transaction.commitAskedAt()
                    || !shown.contains(delivery.part())) {
                report.violation(Promise.ONLY_COMMITTED_IS_SHOWN, delivery.at(), delivery + " of " + transaction);
            }
        }
    }

    private void checkOffset(TransactionalOffset read) {
        long last = read.beforeNumber() - 1;
        while (last >= 0 && !committed.containsKey(new Name(read.writer(), last))) {
            last--;
        }
        if (read.offset() != last) {
            report.violation(
                    Promise.TRANSACTIONS_ARE_ATOMIC, read.at(), read + ", though the last messages are of " + last);
        }
    }

    private void summarise() {
        long confirmed =
                transactions.values().stream().filter(Transaction::confirmed).count();
        report.note("%,d transactions; %,d committed, %,d of them confirmed; %,d of their offsets read back"
                .formatted(
                        transactions.size(),
                        committed.size(),
                        confirmed,
                        all.of(TransactionalOffset.class).size()));
        if (confirmed == 0) {
            report.violation(Promise.HISTORY_IS_COMPLETE, 0, "no transaction was confirmed");
        }
    }
}
