package quire.feature.transactions.coordinator;

import java.util.function.LongFunction;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.Ending;

/** What a request needs next. After any step but the last, it is judged again. */
sealed interface NextStep {
    NextStep GRANT = new Rule(Ruling.GRANTED);

    record Rule(Ruling ruling) implements NextStep {}

    record Append(CoordinatorEntry entry) implements NextStep {}

    /** @param entry is given a producer id that was never used */
    record AppendWithNewId(LongFunction<CoordinatorEntry> entry) implements NextStep {}

    /** Until all its partitions have confirmed it. */
    record Await(Ending ending) implements NextStep {}
}
