package quire.protocol;

import java.util.List;
import java.util.Optional;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.MetadataPosition;

/**
 * What a node knows of the cluster's past, which shows whether the controllers have lost some of it. The store's part is
 * as durable as the messages are. The bookmarks cover all other changes, but the one on disk may lag, though never
 * behind a move in which the node took part.
 *
 * @param onDisk the metadata that its last run had; none once this run has been registered
 * @param inMemory the metadata that it has now
 * @param logs of the journals for which it holds any entries
 * @param highestTopicNumber among the partitions that it held when it started
 */
public record NodeHistory(
        MetadataPosition onDisk, MetadataPosition inMemory, List<HeldLog> logs, long highestTopicNumber) {
    /** @param journalCount how many journals the cluster had at this one's last move; 0 if it doesn't say */
    public record HeldLog(
            int journal, int lastEpoch, @Since(3) int journalCount) {
        void write(ByteWriter out) {
            out.int32(journal).int32(lastEpoch).int32(journalCount);
        }

        static HeldLog read(ByteReader in) {
            return new HeldLog(in.int32(), in.int32(), in.int32());
        }
    }

    /** What the node knows and the state doesn't, leaving aside losses that an operator has accepted. */
    public Optional<String> unknownTo(ClusterState state) {
        int era = state.lineage().era().number();
        for (MetadataPosition position : List.of(inMemory, onDisk)) {
            if (position.era() >= era && !state.includes(position)) {
                return Optional.of(
                        position.version() > state.version()
                                ? "has seen version " + position.version() + " of it, and they have only "
                                        + state.version()
                                : "has seen another version " + position.version() + " of it than theirs");
            }
        }
        List<JournalRow> rows = state.topology().journals();
        for (HeldLog log : logs) {
            if (log.lastEpoch()
                    > (log.journal() >= 0 && log.journal() < rows.size()
                            ? rows.get(log.journal()).epoch()
                            : era)) {
                return Optional.of(
                        "holds journal " + log.journal() + " in epoch " + log.lastEpoch() + ", which they don't know");
            }
        }
        return highestTopicNumber >= state.catalog().nextTopicNumber()
                        || state.lineage().hasSkipped(highestTopicNumber)
                ? Optional.of("holds messages of a topic that they don't know")
                : Optional.empty();
    }

    /** The highest era or epoch in it. */
    public int highestEpoch() {
        return logs.stream().mapToInt(HeldLog::lastEpoch).reduce(Math.max(onDisk.era(), inMemory.era()), Math::max);
    }

    void write(ByteWriter out) {
        out.struct(onDisk, MetadataPosition::write)
                .struct(inMemory, MetadataPosition::write)
                .structs(logs, HeldLog::write)
                .int64(highestTopicNumber);
    }

    static NodeHistory read(ByteReader in) {
        return new NodeHistory(
                in.struct(MetadataPosition::read),
                in.struct(MetadataPosition::read),
                in.structs(HeldLog::read),
                in.int64());
    }
}
