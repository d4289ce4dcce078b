package quire.model.metadata;

import java.util.List;

/** The controller's steps in making an empty cluster into a copy of a backup. Any of them may be repeated. */
public sealed interface RestoreStep extends AdminCommand {
    /** Makes the journals, with the numbers that they had. */
    record Begin(Restoration restoration, List<JournalKind> journals) implements RestoreStep {}

    /** Routes aren't restored. The audit finds them from the pieces, which may be of other moments than the catalog. */
    record AddRows(CatalogImage.Rows rows) implements RestoreStep {}

    /** Every journal has its pieces. The numbers are the highest that the backups show, and the cluster goes on well above them. */
    record Finish(int epoch, long nextTopicNumber, long nextProducerId, long offsetFloor) implements RestoreStep {}

    /** At any time after the restore: see {@link Restoration#ownsSources}. */
    record OwnSources() implements RestoreStep {}
}
