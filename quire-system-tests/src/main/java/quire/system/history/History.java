package quire.system.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import quire.system.history.Event.Mishap;

/** A file of events, one JSON object to a line, and the clock that they are stamped by. Any thread may add to it. */
public final class History implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    static {
        JSON.registerSubtypes(Event.class.getPermittedSubclasses());
    }

    private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private final BufferedWriter file;

    public History(Path path) throws IOException {
        file = Files.newBufferedWriter(path);
    }

    public static List<Event> read(Path path) throws IOException {
        try (var events = JSON.readerFor(Event.class).<Event>readValues(path.toFile())) {
            return events.readAll();
        }
    }

    public long now() {
        return originMicros + System.nanoTime() / 1000;
    }

    public void add(Event event) {
        try {
            file.write(JSON.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void mishap(String what) {
        add(new Mishap(now(), what));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
