package quire.storage;

import java.io.IOException;

/** A {@link Run} is missing, or is not what was written. It holds nothing that the data files don't. */
final class DamagedRunException extends IOException {
    private final transient Run run;

    DamagedRunException(Run run, long position) {
        super("the index file " + run.name() + " is missing or damaged near byte " + position);
        this.run = run;
    }

    Run run() {
        return run;
    }
}
