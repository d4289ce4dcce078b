package quire.storage.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexRun;
import quire.storage.log.DataFile;
import quire.storage.log.StoreIdentity;
import quire.storage.replica.JournalTail;
import quire.storage.replica.ReplicaContents;
import quire.storage.replica.Transfer;

/**
 * A store as it was when its log ended at {@code logAddress}. On disk, all but the first in a file say only what
 * changed, in the replicas' states and in the list of data files, so their cost follows the traffic.
 *
 * @param sequence counts checkpoints
 * @param files the data files that are new, or may have grown, since the previous checkpoint in the same file
 * @param removedFiles those that have gone since then
 */
public record Checkpoint(
        StoreIdentity identity,
        long sequence,
        long diskId,
        long logAddress,
        long nextSortedAddress,
        IndexHealth.Level health,
        List<FileImage> files,
        List<FileImage> removedFiles,
        List<IndexRun> runs,
        List<ReplicaImage> replicas,
        List<TransferImage> transfers) {
    /** One that may be resumed, of the replica with this key. */
    record TransferImage(int key, Transfer transfer, long bytes) {
        void write(ByteWriter out) {
            out.int32(key).struct(transfer, Transfer::write).int64(bytes);
        }

        static TransferImage read(ByteReader in) {
            return new TransferImage(in.int32(), in.struct(Transfer::read), in.int64());
        }
    }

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
            List<ReplicaContents.Truncation> truncations,
            List<Payload.Trim> earlyTrims,
            List<Payload.Eviction> earlyEvictions) {

        static ReplicaImage empty(int key, int journal) {
            return new ReplicaImage(
                    key, journal, true, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
        }

        ReplicaImage with(boolean startWhole, List<ByteBuffer> otherStates) {
            return new ReplicaImage(
                    key,
                    journal,
                    startWhole,
                    otherStates,
                    uncommitted,
                    installedTransfers,
                    truncations,
                    earlyTrims,
                    earlyEvictions);
        }

        ReplicaImage with(List<Payload.Eviction> early) {
            return new ReplicaImage(
                    key, journal, startsWhole, states, uncommitted, installedTransfers, truncations, earlyTrims, early);
        }

        int stateBytes() {
            return states.stream().mapToInt(ByteBuffer::capacity).sum();
        }

        ReplicaContents toContents(UnaryOperator<ByteBuffer> toTodaysFormat) {
            JournalState state =
                    JournalState.decode(states.stream().map(toTodaysFormat).toList());
            ReplicaContents contents = new ReplicaContents(key, journal, state, installedTransfers, truncations);
            contents.trimEarly(earlyTrims, earlyEvictions);
            return contents;
        }

        /** The part that later checkpoints build on. */
        void writeStates(ByteWriter out) {
            out.int32(key).bool(startsWhole).list(states, (state, o) -> o.buffer(state));
        }

        /** @param states by key */
        static void readStates(ByteReader in, Map<Integer, List<ByteBuffer>> states) {
            int key = in.int32();
            List<ByteBuffer> known = in.bool() ? null : states.get(key);
            if (known == null) {
                known = new ArrayList<>();
                states.put(key, known);
            }
            for (int left = in.count(); left > 0; left--) {
                known.add(in.view());
            }
        }

        void writeRest(ByteWriter out) {
            out.int32(key).int32(journal);
            out.list(uncommitted, (extent, o) -> o.int64(extent.address()).int32(extent.length()));
            out.list(installedTransfers, (transfer, o) -> o.int32(transfer));
            out.list(truncations, ReplicaContents.Truncation::write);
            out.structs(earlyTrims, Payload.Trim::write);
        }

        static ReplicaImage readRest(ByteReader in, Map<Integer, List<ByteBuffer>> states) {
            int key = in.int32();
            return new ReplicaImage(
                    key,
                    in.int32(),
                    true,
                    states.getOrDefault(key, List.of()),
                    in.list(i -> new JournalTail.Extent(i.int64(), i.int32())),
                    in.list(ByteReader::int32),
                    in.list(ReplicaContents.Truncation::read),
                    in.structs(Payload.Trim::read),
                    List.of());
        }
    }

    /** As the first in a file. It must already name all the data files. */
    Checkpoint with(List<ReplicaImage> whole) {
        return new Checkpoint(
                identity,
                sequence,
                diskId,
                logAddress,
                nextSortedAddress,
                health,
                files,
                List.of(),
                runs,
                whole,
                transfers);
    }

    /** What later checkpoints build on comes first. A restart reads the rest of only the last. */
    ByteBuffer encodeAsFrame() {
        ByteWriter out = writeChanges(removedFiles, files, replicas);
        out.int64(sequence)
                .int64(diskId)
                .int64(logAddress)
                .int64(nextSortedAddress)
                .constant(health);
        out.list(runs, (run, o) -> o.string(run.name()).int64(run.length()));
        out.list(replicas, ReplicaImage::writeRest);
        out.list(transfers, TransferImage::write);
        replicas.forEach(replica -> out.structs(replica.earlyEvictions(), Payload.Eviction::write));
        return frameOf(out);
    }

    private static ByteBuffer frameOf(ByteWriter out) {
        ByteBuffer frame = out.view().putInt(Integer.BYTES, out.size() - FrameCheck.HEADER_BYTES);
        return frame.putInt(0, CheckpointFiles.checksum(frame));
    }

    /** A frame ahead of the checkpoint, which then leaves those states out. */
    ByteBuffer encodeOnlyStates(List<ReplicaImage> some) {
        return frameOf(writeChanges(List.of(), List.of(), some));
    }

    static boolean isOnlyStates(ByteBuffer encoded) throws IOException {
        ByteReader in = new ByteReader(encoded.duplicate());
        readChanges(in, new HashMap<>(), new HashMap<>());
        return in.isAtEnd();
    }

    /** It begins with room for a frame's header. */
    private ByteWriter writeChanges(List<FileImage> removed, List<FileImage> added, List<ReplicaImage> changed) {
        int stateBytes = changed.stream().mapToInt(ReplicaImage::stateBytes).reduce(0, Math::addExact);
        return new ByteWriter(stateBytes + 256 * changed.size() + 4096)
                .raw(new byte[FrameCheck.HEADER_BYTES])
                .bytes(identity.encode())
                .list(removed, FileImage::write)
                .list(added, FileImage::write)
                .list(changed, ReplicaImage::writeStates);
    }

    /** The last of one file's checkpoints, made whole by those before it. */
    static Checkpoint decodeLast(List<ByteBuffer> encoded) throws IOException {
        Map<Long, FileImage> files = new TreeMap<>();
        Map<Integer, List<ByteBuffer>> states = new HashMap<>();
        for (ByteBuffer earlier : encoded.subList(0, encoded.size() - 1)) {
            readChanges(new ByteReader(earlier), files, states);
        }
        ByteReader in = new ByteReader(encoded.getLast());
        StoreIdentity identity = readChanges(in, files, states);
        long sequence = in.int64();
        long diskId = in.int64();
        long logAddress = in.int64();
        long nextSortedAddress = in.int64();
        IndexHealth.Level health = in.constant(IndexHealth.Level.values());
        List<IndexRun> runs = in.list(i -> new IndexRun(i.string(), i.int64()));
        List<ReplicaImage> replicas = new ArrayList<>(in.list(i -> ReplicaImage.readRest(i, states)));
        // The last two parts may be absent.
        List<TransferImage> transfers = in.isAtEnd() ? List.of() : in.list(TransferImage::read);
        if (!in.isAtEnd()) {
            replicas.replaceAll(replica -> replica.with(in.structs(Payload.Eviction::read)));
        }
        return new Checkpoint(
                identity,
                sequence,
                diskId,
                logAddress,
                nextSortedAddress,
                health,
                List.copyOf(files.values()),
                List.of(),
                runs,
                replicas,
                transfers);
    }

    private static StoreIdentity readChanges(
            ByteReader in, Map<Long, FileImage> files, Map<Integer, List<ByteBuffer>> states) throws IOException {
        StoreIdentity identity = StoreIdentity.read(new ByteReader(in.view()));
        for (int left = in.count(); left > 0; left--) {
            files.remove(FileImage.read(in).address);
        }
        for (int left = in.count(); left > 0; left--) {
            FileImage file = FileImage.read(in);
            files.put(file.address, file);
        }
        for (int left = in.count(); left > 0; left--) {
            ReplicaImage.readStates(in, states);
        }
        return identity;
    }
}
