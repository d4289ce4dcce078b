package quire.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The device has refused to read part of an open file. Unlike most other failures, that may pass. */
public final class FailedReadException extends IOException {
    private static final long serialVersionUID = 1;

    FailedReadException(Path file, Throwable cause) {
        super(file + " can't be read (" + cause.getMessage() + ")", cause);
    }
}
