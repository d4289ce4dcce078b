package quire.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.quota.Totals;
import quire.model.ByteReader;
import quire.model.MalformedException;
import quire.node.UsageFiles.Saved;

/**
 * The totals that have changed since the last save. They aren't flushed, so they outlast the process but not its machine. A failure
 * here is left for the next save to report. One thread at a time may call it.
 */
final class UsageNotes {
    static final String NAME = "usage.notes";
    private static final Logger LOG = LoggerFactory.getLogger(UsageNotes.class);

    private final Path file;

    UsageNotes(Path data) {
        file = data.resolve(NAME);
    }

    /** @param changes with the generation of the save that they follow */
    void add(Saved changes) {
        try {
            Files.write(file, UsageFiles.seal(changes), CREATE, APPEND);
        } catch (IOException e) {
            LOG.debug("Could not note the tenants' usage: {}", e.toString());
        }
    }

    void clear() {
        try {
            Files.write(file, new byte[0]);
        } catch (IOException e) {
            LOG.debug("Could not clear the notes of the tenants' usage: {}", e.toString());
        }
    }

    /** The saved totals, brought up to date. */
    List<Totals> after(Saved saved) {
        Map<String, Totals> latest = new LinkedHashMap<>();
        saved.totals().forEach(totals -> latest.put(totals.tenant(), totals));
        try {
            var in = new ByteReader(Files.readAllBytes(file));
            while (true) {
                Saved note = UsageFiles.unseal(in);
                if (note.sinceMillis() == saved.sinceMillis() && note.generation() >= saved.generation()) {
                    note.totals().forEach(totals -> latest.put(totals.tenant(), totals));
                }
            }
        } catch (NoSuchFileException | MalformedException _) {
            // That was the last whole one.
        } catch (IOException e) {
            LOG.warn("Could not read the tenants' usage of the last seconds before the node stopped: {}", e.toString());
        }
        return List.copyOf(latest.values());
    }
}
