package quire.feature.transactions.partition;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.Abort;

/** What a piece knows of the transactions in its whole partition. Immutable, so that a reader sees an abort and its end together. */
record PieceTransactions(List<OpenTransaction> open, AbortIndex aborts) {
    static final PieceTransactions NONE = new PieceTransactions(List.of(), AbortIndex.EMPTY);

    /** The greatest long if none is open. */
    long firstUnstableOffset() {
        long first = Long.MAX_VALUE;
        for (int i = 0; i < open.size(); i++) {
            first = Math.min(first, open.get(i).firstOffset());
        }
        return first;
    }

    @Nullable
    OpenTransaction openOf(long producerId) {
        for (int i = 0; i < open.size(); i++) {
            if (open.get(i).producerId() == producerId) {
                return open.get(i);
            }
        }
        return null;
    }

    /** In place of any other of its producer's. */
    PieceTransactions with(OpenTransaction changed) {
        return new PieceTransactions(
                Stream.concat(othersThan(changed), Stream.of(changed)).toList(), aborts);
    }

    PieceTransactions aborting(OpenTransaction doomed, int mostListed) {
        return new PieceTransactions(open, aborts.listingFewerThan(mostListed)).with(doomed.aborting());
    }

    PieceTransactions notingCommit(OpenTransaction decided, long endOffset) {
        return new PieceTransactions(
                open,
                aborts.noting(new AbortIndex.NotedCommit(decided.producerId(), decided.firstOffset(), endOffset)));
    }

    PieceTransactions ending(OpenTransaction ended, long markerOffset) {
        return new PieceTransactions(
                othersThan(ended).toList(),
                ended.isAborting() && ended.hasBatches()
                        ? aborts.with(new Abort(ended.producerId(), ended.firstOffset(), markerOffset))
                        : aborts);
    }

    private Stream<OpenTransaction> othersThan(OpenTransaction one) {
        return open.stream().filter(each -> each.producerId() != one.producerId());
    }

    void write(ByteWriter out) {
        out.structs(open, OpenTransaction::write).struct(aborts, AbortIndex::write);
    }

    static PieceTransactions read(ByteReader in) {
        return new PieceTransactions(in.structs(OpenTransaction::read), in.struct(AbortIndex::read));
    }
}
