package quire.cli.topic;

import java.util.List;
import java.util.Objects;
import quire.admin.TopicDetails;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Table;
import quire.http.ApiException;
import quire.http.report.PiecesReport;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.security.ClientLogin;

/** What {@code quire topic describe} shows. */
final class TopicText {
    private TopicText() {}

    static String forPeople(TopicDetails details) {
        var text = new StringBuilder("Topic " + details.topic() + " (id " + details.id() + ")\n");
        if (details.settings() == null) {
            text.append("  This login may not see its settings.\n");
        } else {
            details.settings().forEach((key, value) -> text.append("  " + key + "=" + value + "\n"));
        }
        var table = new Table("PARTITION", "LEADER", "REPLICAS", "IN-SYNC", "START", "NEXT", "JOURNAL", "PIECES");
        for (TopicDetails.Partition p : details.partitions()) {
            table.row(
                    p.partition(),
                    Objects.toString(p.leader(), "none"),
                    p.replicas(),
                    p.inSync(),
                    Objects.toString(p.startOffset(), ""),
                    Objects.toString(p.nextOffset(), ""),
                    Objects.toString(p.journal(), ""),
                    p.pieces() == null || p.pieces().isEmpty() ? "" : p.pieces().size());
        }
        return text + "\n" + table + piecesOfTheMoved(details);
    }

    private static String piecesOfTheMoved(TopicDetails details) {
        var table = new Table("PARTITION", "JOURNAL", "FROM-OFFSET", "UNTIL-OFFSET", "SIZE");
        boolean any = false;
        for (TopicDetails.Partition p : details.partitions()) {
            if (p.pieces() != null && p.pieces().size() > 1) {
                any = true;
                p.pieces()
                        .forEach(piece -> table.row(
                                p.partition(),
                                piece.journal(),
                                piece.startOffset(),
                                piece.endOffset(),
                                Table.bytes(piece.retainedBytes())));
            }
        }
        return any ? "\n\nThe pieces of partitions that have moved, oldest first:\n" + table : "";
    }

    /** The rest of the description needs only the Kafka port. A tenant's question would be refused, and audited. */
    static List<PiecesReport.Partition> placement(ClusterApi api, String topic) {
        try {
            if (api.bootstrap.access().login() instanceof ClientLogin login
                    && !Login.tenantOf(login.name()).equals(Tenant.OPERATOR)) {
                return List.of();
            }
            return api.call(node -> node.pieces(topic)).partitions();
        } catch (CommandFailure | ApiException _) {
            return List.of();
        }
    }
}
