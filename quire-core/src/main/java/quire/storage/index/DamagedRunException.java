package quire.storage.index;

import java.io.IOException;

/** A {@link IndexRun} is missing, or is not what was written. It holds nothing that the data files don't. */
public final class DamagedRunException extends IOException {
    private final transient IndexRun run;

    DamagedRunException(IndexRun run, long position) {
        super("the index file " + run.name() + " is missing or damaged near byte " + position);
        this.run = run;
    }

    public IndexRun run() {
        return run;
    }
}
