package quire.feature.usage;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** What some journals hold. Bills are complete if statements that have each journal exactly once are added up. */
public record UsageStatement(List<LedgerExtract> ledgers) {
    public static final UsageStatement EMPTY = new UsageStatement(List.of());

    public static UsageStatement of(List<UsageStatement> parts) {
        return new UsageStatement(
                parts.stream().flatMap(part -> part.ledgers.stream()).toList());
    }

    public List<Integer> journals() {
        return ledgers.stream()
                .map(LedgerExtract::journal)
                .filter(journal -> journal != LedgerExtract.NO_JOURNAL)
                .toList();
    }

    /** Without those that have nothing to pay for. */
    public List<Balance> balances() {
        return ledgers.stream()
                .flatMap(ledger -> ledger.balances().stream())
                .filter(balance ->
                        balance.storedBytes() != 0 || !balance.traffic().equals(Traffic.NONE))
                .toList();
    }

    public byte[] encode() {
        return new ByteWriter()
                .structs(ledgers, (ledger, out) -> ledger.withoutOthersRows().write(out))
                .toArray();
    }

    public static UsageStatement decode(byte[] encoded) {
        return new UsageStatement(new ByteReader(encoded).structs(LedgerExtract::read));
    }
}
