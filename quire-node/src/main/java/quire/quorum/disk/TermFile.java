package quire.quorum.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The file in which Ratis keeps its term and vote, as lines of {@code key=value}. */
final class TermFile {
    private static final String NAME = "raft-meta";

    private TermFile() {}

    static Path in(Path logDirectory) {
        return logDirectory.resolve(NAME);
    }

    /** Whether it is readable, and its term is no lower than that of the log's last entry. */
    static boolean reaches(Path logDirectory, long logTerm) throws IOException {
        Path meta = in(logDirectory);
        return Files.exists(meta) ? storedTerm(meta) >= logTerm : logTerm <= 0;
    }

    /** -1 if it is missing or unreadable. */
    static long term(Path logDirectory) throws IOException {
        return Files.exists(in(logDirectory)) ? storedTerm(in(logDirectory)) : -1;
    }

    /** Empty if it is missing. */
    static String text(Path logDirectory) throws IOException {
        return Files.exists(in(logDirectory)) ? Files.readString(in(logDirectory), ISO_8859_1) : "";
    }

    /** Writes one with no vote. */
    static void reset(Path logDirectory, long term) throws IOException {
        Files.createDirectories(logDirectory);
        Files.writeString(in(logDirectory), "term=" + term + "\nvotedFor=\n");
    }

    private static long storedTerm(Path meta) throws IOException {
        try {
            Properties properties = new Properties();
            properties.load(new StringReader(Files.readString(meta, ISO_8859_1)));
            return properties.containsKey("votedFor") ? Long.parseLong(properties.getProperty("term", "")) : -1;
        } catch (IllegalArgumentException _) {
            return -1;
        }
    }
}
