package quire.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reads the data files and the index, slowly and over and over, so that damage is mended while other replicas are still
 * sound. It checks a step's worth each second, and rests between passes, unless damage turns up by other means.
 */
final class Scrubber {
    private static final long STEP_MILLIS = 1_000;

    private static final int MIN_STEP_BYTES = 16 << 10;

    private final StoreParts parts;
    private final int stepBytes;

    private final RunReader runReader;

    private final Deque<DataFile> files = new ArrayDeque<>();
    private final Deque<Run> runs = new ArrayDeque<>();
    private long address;
    private @Nullable Cursor runEntries;
    private long nextStepMillis = Long.MIN_VALUE;
    private long nextPassMillis = Long.MIN_VALUE;
    private long passedForDoubts;

    Scrubber(StoreParts parts) {
        this.parts = parts;
        this.stepBytes = Math.max(MIN_STEP_BYTES, parts.config().stepBytes());

        this.runReader = new RunReader(parts.disk(), parts.counters(), 0);
    }

    void tick(Outlook outlook) throws IOException {
        if (outlook.nowMillis() < nextStepMillis) {
            return;
        }
        nextStepMillis = outlook.nowMillis() + STEP_MILLIS;
        boolean isDue = outlook.nowMillis() >= nextPassMillis
                || passedForDoubts != parts.doubts().raised();
        if (files.isEmpty() && runs.isEmpty() && isDue) {
            passedForDoubts = parts.doubts().raised();
            nextPassMillis = outlook.nowMillis() + parts.config().scrubEveryMillis();
            files.addAll(parts.files().all());
            runs.addAll(parts.index().runs());
        }
        for (long bytes = 0; bytes < stepBytes && !files.isEmpty(); ) {
            bytes += checkFile(files.getFirst(), outlook);
        }
        if (!runs.isEmpty()) {
            checkRun(runs.getFirst());
        }
    }

    /** Returns how many bytes it checked. */
    private long checkFile(DataFile file, Outlook outlook) throws IOException {
        boolean isInUse = parts.files().holding(file.address()) != null;
        long end = !isInUse ? 0 : file.isSorted() ? file.end() : Math.min(file.end(), outlook.flushedAddress());
        long from = Math.max(address, file.address());
        address = from;
        LogRecordScanner scanner = new LogRecordScanner(parts.disk(), file, from, end);
        while (address < end && address - from < stepBytes) {
            LogRecord record = scanner.next();
            long validFrom = record == null ? end : record.address();
            if (validFrom > address) {
                file.markDamaged();
            }
            address = record == null ? end : record.end();
        }
        long checkedBytes = address - from;
        parts.counters().readBytes.add(checkedBytes);
        if (address >= end) {
            files.removeFirst();
            address = 0;
        }
        return checkedBytes;
    }

    private void checkRun(Run run) throws IOException {
        try {
            runEntries = runEntries == null ? runReader.scan(run) : runEntries;
            for (int i = 0; i < parts.config().entriesPerStep(); i++) {
                if (runEntries.next() == null) {
                    break;
                }
            }
            if (runEntries.next() != null) {
                return;
            }
        } catch (DamagedRunException e) {
            parts.index().noteDamage(run);
        }
        runs.removeFirst();
        runEntries = null;
    }
}
