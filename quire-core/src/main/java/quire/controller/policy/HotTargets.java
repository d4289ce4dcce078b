package quire.controller.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import quire.controller.policy.LoadReports.Located;
import quire.model.metadata.JournalRow;

/** The hot journals that can receive. A partition may go to those that have the least trouble of the ones open to it. */
final class HotTargets {
    static final int SLOW_REPLICA = 1;
    static final int LOST_REPLICA = 2;

    private final List<JournalRow> fit;
    private final ToIntFunction<JournalRow> trouble;
    private final List<JournalRow> anywhere;
    private final Map<Integer, List<JournalRow>> byLeader = new HashMap<>();

    /** @param trouble of a journal, from 0 for none */
    HotTargets(List<JournalRow> fit, ToIntFunction<JournalRow> trouble) {
        this.fit = fit;
        this.trouble = trouble;
        this.anywhere = leastTroubled(fit);
    }

    List<JournalRow> anywhere() {
        return anywhere;
    }

    /** It may be empty. */
    List<JournalRow> openTo(Located partition, JournalRow from) {
        return partition.pinned()
                ? byLeader.computeIfAbsent(
                        from.leader(),
                        _ -> leastTroubled(fit.stream()
                                .filter(row -> row.keepsLeaderOf(from))
                                .toList()))
                : anywhere;
    }

    int troubleOf(JournalRow row) {
        return trouble.applyAsInt(row);
    }

    private List<JournalRow> leastTroubled(List<JournalRow> rows) {
        int least = rows.stream().mapToInt(trouble).min().orElse(0);
        return rows.stream().filter(row -> trouble.applyAsInt(row) == least).toList();
    }
}
