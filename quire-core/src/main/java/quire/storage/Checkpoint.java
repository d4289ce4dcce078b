package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quire.model.ByteReader;
import quire.model.ByteWriter;
import quire.model.Payload;
import quire.partition.JournalState;

/**
 * A store as it was when its log ended at {@code logAddress}. On disk, all but the first in a file say only what
 * changed, in the replicas' states and in the list of data files, so their cost follows the traffic.
 *
 * @param sequence counts checkpoints
 * @param files the data files that are new, or may have grown, since the previous checkpoint in the same file
 * @param removedFiles those that have gone since then
 */
record Checkpoint(
        Identity identity,
        long sequence,
        long diskId,
        long logAddress,
        long nextSortedAddress,
        Doubts.Level doubts,
        List<FileImage> files,
        List<FileImage> removedFiles,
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
            List<ByteBuffer> states,
            List<JournalTail.Extent> uncommitted,
            List<Integer> installedTransfers,
            List<Holdings.Truncation> truncations,
            List<Payload.Trim> earlyTrims) {

        static ReplicaImage empty(int key, int journal) {
            return new ReplicaImage(key, journal, true, List.of(), List.of(), List.of(), List.of(), List.of());
        }

        Holdings toHoldings() {
            JournalState state = new JournalState();
            states.forEach(changes -> state.applyChanges(changes.duplicate()));
            Holdings holdings = new Holdings(key, journal, state, installedTransfers, truncations);
            holdings.trimEarly(earlyTrims);
            return holdings;
        }

        void write(ByteWriter out) {
            out.int32(key).int32(journal).bool(startsWhole).list(states, (state, o) -> o.bytes(state.array()));
            out.list(uncommitted, (extent, o) -> o.int64(extent.address()).int32(extent.length()));
            out.list(installedTransfers, (transfer, o) -> o.int32(transfer));
            out.list(truncations, Holdings.Truncation::write);
            out.list(earlyTrims, Payload.Trim::write);
        }

        /** @param earlierStates by key; it adds to those lists */
        static ReplicaImage read(ByteReader in, Map<Integer, List<ByteBuffer>> earlierStates) {
            int key = in.int32();
            int journal = in.int32();
            List<ByteBuffer> earlier = in.bool() ? null : earlierStates.get(key);
            List<ByteBuffer> states = earlier == null ? new ArrayList<>() : earlier;
            states.addAll(in.list(ByteReader::view));
            return new ReplicaImage(
                    key,
                    journal,
                    true,
                    states,
                    in.list(i -> new JournalTail.Extent(i.int64(), i.int32())),
                    in.list(ByteReader::int32),
                    in.list(Holdings.Truncation::read),
                    in.list(Payload.Trim::read));
        }
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(4096).bytes(identity.encode());
        out.int64(sequence)
                .int64(diskId)
                .int64(logAddress)
                .int64(nextSortedAddress)
                .constant(doubts);
        out.list(removedFiles, FileImage::write).list(files, FileImage::write);
        out.list(runs, (run, o) -> o.string(run.name()).int64(run.length()));
        return out.list(replicas, ReplicaImage::write).toArray();
    }

    /** The last of one file's checkpoints, made whole by those before it. */
    static Checkpoint decodeLast(List<ByteBuffer> encoded) throws IOException {
        Map<Long, FileImage> files = new TreeMap<>();
        Map<Integer, List<ByteBuffer>> states = new HashMap<>();
        Checkpoint last = null;
        for (ByteBuffer bytes : encoded) {
            last = decode(new ByteReader(bytes), states);
            last.removedFiles.forEach(file -> files.remove(file.address));
            last.files.forEach(file -> files.put(file.address, file));
            last.replicas.forEach(replica -> states.put(replica.key, replica.states));
        }
        Objects.requireNonNull(last);
        return new Checkpoint(
                last.identity,
                last.sequence,
                last.diskId,
                last.logAddress,
                last.nextSortedAddress,
                last.doubts,
                List.copyOf(files.values()),
                List.of(),
                last.runs,
                last.replicas);
    }

    private static Checkpoint decode(ByteReader in, Map<Integer, List<ByteBuffer>> earlierStates) throws IOException {
        Identity identity = Identity.read(new ByteReader(in.bytes()));
        long sequence = in.int64();
        long diskId = in.int64();
        long logAddress = in.int64();
        long nextSortedAddress = in.int64();
        Doubts.Level doubts = in.constant(Doubts.Level.values());
        List<FileImage> removedFiles = in.list(FileImage::read);
        return new Checkpoint(
                identity,
                sequence,
                diskId,
                logAddress,
                nextSortedAddress,
                doubts,
                in.list(FileImage::read),
                removedFiles,
                in.list(i -> new Run(i.string(), i.int64())),
                in.list(i -> ReplicaImage.read(i, earlierStates)));
    }
}
