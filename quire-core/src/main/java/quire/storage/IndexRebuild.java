package quire.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes every data file again, one at a time, after part of the index was lost. The store runs meanwhile. */
final class IndexRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRebuild.class);

    private final StoreParts parts;
    private final Contents contents;
    private final Deque<DataFile> left = new ArrayDeque<>();
    private long startedFor = -1;

    IndexRebuild(StoreParts parts, Contents contents) {
        this.parts = parts;
        this.contents = contents;
    }

    /** Returns whether it did anything. */
    boolean step(Outlook outlook) throws IOException {
        if (parts.doubts().level() != Doubts.Level.INDEX_INCOMPLETE) {
            return false;
        }
        if (startedFor != parts.doubts().raised()) {
            startedFor = parts.doubts().raised();
            left.clear();
            left.addAll(parts.files().all());
            LOG.warn(
                    "Part of the index in {} is damaged. Rebuilding it from {} data files.", parts.disk(), left.size());
        } else if (left.isEmpty()) {
            parts.doubts().lowerTo(Doubts.Level.HOLES);
            LOG.info("The index is rebuilt");
        } else {
            index(left.getFirst(), outlook);
            left.removeFirst();
        }
        return true;
    }

    /** A file that was split meanwhile needs nothing: splitting indexes what it writes. */
    private void index(DataFile file, Outlook outlook) throws IOException {
        Contents.Use<Run> add = entries -> parts.index().add(entries.filter(parts.liveness()::isLive));
        if (!outlook.isClosed(file)) {
            add.apply(contents.scan(file, Math.min(file.end(), outlook.flushedAddress()))
                    .sorted());
        } else if (parts.files().holding(file.address()) != null) {
            contents.read(file, add);
        }
    }
}
