package quire.feature.usage;

import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageEntry.Report;
import quire.model.JournalMessage;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.entry.BatchBytes;
import quire.spi.MessageFamily;

/** A node sends usage to the leader of the journal that is to hold it, again and again until that answers. It also asks others the time. */
public sealed interface UsageMessage extends Message {
    @Override
    default Lane lane() {
        return this instanceof AskTime || this instanceof WallTime ? Lane.CONTROL : Lane.BULK;
    }

    /** @param isAwaited by an operator, or by a node that is stopping. Only then may it take room on a full disk. */
    record SaveReport(int journal, long id, boolean isAwaited, Report report) implements UsageMessage, JournalMessage {}

    /** @param last the node's last report that counted, once this one had committed */
    record ReportSaved(long id, ReportId last) implements UsageMessage, PeerReply {}

    record SaveCarried(int journal, long id, Carried carried) implements UsageMessage, JournalMessage {}

    record CarriedSaved(long id) implements UsageMessage, PeerReply {}

    record AskTime(long id) implements UsageMessage {}

    record WallTime(long id, long millis) implements UsageMessage, PeerReply {}

    /** For the leader of a partition of the {@link UsageArchive}. */
    record ArchiveHours(long id, int partition, BatchBytes batch) implements UsageMessage {}

    record HoursArchived(long id) implements UsageMessage, PeerReply {}

    MessageFamily<UsageMessage> FAMILY = new MessageFamily<>(UsageMessage.class, 128, 143)
            .add(
                    128,
                    SaveReport.class,
                    (m, out) -> out.int32(m.journal())
                            .int64(m.id())
                            .bool(m.isAwaited())
                            .struct(m.report(), Report::write),
                    in -> new SaveReport(in.int32(), in.int64(), in.bool(), in.struct(Report::read)))
            .add(
                    129,
                    ReportSaved.class,
                    (m, out) -> out.int64(m.id()).struct(m.last(), ReportId::write),
                    in -> new ReportSaved(in.int64(), in.struct(ReportId::read)))
            .add(
                    130,
                    SaveCarried.class,
                    (m, out) -> out.int32(m.journal()).int64(m.id()).struct(m.carried(), Carried::write),
                    in -> new SaveCarried(in.int32(), in.int64(), in.struct(Carried::read)))
            .add(131, CarriedSaved.class, (m, out) -> out.int64(m.id()), in -> new CarriedSaved(in.int64()))
            .add(132, AskTime.class, (m, out) -> out.int64(m.id()), in -> new AskTime(in.int64()))
            .add(
                    133,
                    WallTime.class,
                    (m, out) -> out.int64(m.id()).int64(m.millis()),
                    in -> new WallTime(in.int64(), in.int64()))
            .add(
                    134,
                    ArchiveHours.class,
                    (m, out) -> m.batch().write(out.int64(m.id()).int32(m.partition())),
                    in -> new ArchiveHours(in.int64(), in.int32(), BatchBytes.read(in)))
            .add(135, HoursArchived.class, (m, out) -> out.int64(m.id()), in -> new HoursArchived(in.int64()));
}
