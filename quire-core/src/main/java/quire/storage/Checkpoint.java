package quire.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.partition.JournalState;

/**
 * A store as it was when its log ended at {@code logAddress}. On disk, all but the first in a file say only what
 * changed, in the replicas' states and in the list of data files, so their cost follows the traffic.
 *
 * @param sequence counts checkpoints
 */
record Checkpoint(
        Identity identity,
        long sequence,
        long diskId,
        long logAddress,
        long nextSortedAddress,
        Doubts.Level doubts,
        List<FileImage> files,
        List<Run> runs,
        List<ReplicaImage> replicas) {

    record FileImage(long address, int salt, long length) {
        static FileImage of(DataFile file) {
            return new FileImage(file.address(), file.salt(), file.length());
        }

        DataFile toFile() {
            return new DataFile(address, salt, length);
        }

        void write(ByteWriter out) {
            out.int64(address).int32(salt).int64(length);
        }

        static FileImage read(ByteReader in) {
            return new FileImage(in.int64(), in.int32(), in.int64());
        }
    }

    /**
     * @param startsWhole whether {@code states} begins with a whole state, or goes on from the previous checkpoint
     * @param uncommitted where the entries after that state lie
     */
    record ReplicaImage(
            int key,
            int journal,
            boolean startsWhole,
            List<byte[]> states,
            List<JournalTail.Extent> uncommitted,
            List<Integer> installedTransfers,
            List<Holdings.Truncation> truncations) {

        Holdings toHoldings() {
            JournalState state = new JournalState();
            states.forEach(state::applyChanges);
            return new Holdings(key, journal, state, installedTransfers, truncations);
        }

        void write(ByteWriter out) {
            out.int32(key).int32(journal).bool(startsWhole).list(states, (state, o) -> o.bytes(state));
            out.list(uncommitted, (extent, o) -> o.int64(extent.address()).int32(extent.length()));
            out.list(installedTransfers, (transfer, o) -> o.int32(transfer));
            out.list(truncations, Holdings.Truncation::write);
        }

        static ReplicaImage read(ByteReader in, Map<Integer, List<byte[]>> earlierStates) {
            int key = in.int32();
            int journal = in.int32();
            List<byte[]> states = new ArrayList<>(in.bool() ? List.of() : earlierStates.getOrDefault(key, List.of()));
            states.addAll(in.list(ByteReader::bytes));
            return new ReplicaImage(
                    key,
                    journal,
                    true,
                    states,
                    in.list(i -> new JournalTail.Extent(i.int64(), i.int32())),
                    in.list(ByteReader::int32),
                    in.list(Holdings.Truncation::read));
        }
    }

    /** @param earlierFiles those of the previous checkpoint in the same file */
    byte[] encode(List<FileImage> earlierFiles) {
        Set<FileImage> before = Set.copyOf(earlierFiles);
        Set<FileImage> now = Set.copyOf(files);
        ByteWriter out = new ByteWriter(4096).bytes(identity.encode());
        out.int64(sequence)
                .int64(diskId)
                .int64(logAddress)
                .int64(nextSortedAddress)
                .constant(doubts);
        out.list(earlierFiles.stream().filter(file -> !now.contains(file)).toList(), FileImage::write);
        out.list(files.stream().filter(file -> !before.contains(file)).toList(), FileImage::write);
        out.list(runs, (run, o) -> o.string(run.name()).int64(run.length()));
        return out.list(replicas, ReplicaImage::write).toArray();
    }

    /** The result is whole: it includes what the previous one said. */
    static Checkpoint decode(ByteReader in, @Nullable Checkpoint previous) throws IOException {
        Map<Long, FileImage> files = new TreeMap<>();
        Map<Integer, List<byte[]>> states = new HashMap<>();
        if (previous != null) {
            previous.files.forEach(file -> files.put(file.address, file));
            previous.replicas.forEach(replica -> states.put(replica.key, replica.states));
        }
        Identity identity = Identity.read(new ByteReader(in.bytes()));
        long sequence = in.int64();
        long diskId = in.int64();
        long logAddress = in.int64();
        long nextSortedAddress = in.int64();
        Doubts.Level doubts = in.constant(Doubts.Level.values());
        in.list(FileImage::read).forEach(file -> files.remove(file.address));
        in.list(FileImage::read).forEach(file -> files.put(file.address, file));
        return new Checkpoint(
                identity,
                sequence,
                diskId,
                logAddress,
                nextSortedAddress,
                doubts,
                List.copyOf(files.values()),
                in.list(i -> new Run(i.string(), i.int64())),
                in.list(i -> ReplicaImage.read(i, states)));
    }
}
