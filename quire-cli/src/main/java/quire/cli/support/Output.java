package quire.cli.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Prints a command's result for people, or with {@code --json} for programs. */
public final class Output {
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    /** Apart, so that a command that prints no JSON doesn't wait for it to load. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper();
    }

    public boolean isJson() {
        return json;
    }

    public void print(Object result, Supplier<?> forPeople) {
        print(result, forPeople, () -> Json.MAPPER.writerWithDefaultPrettyPrinter());
    }

    /** For results that come one after another: each is a line. */
    public void printLine(Object result, Supplier<?> forPeople) {
        print(result, forPeople, () -> Json.MAPPER.writer());
    }

    private void print(Object result, Supplier<?> forPeople, Supplier<ObjectWriter> writer) {
        try {
            String text = json
                    ? writer.get().writeValueAsString(result)
                    : forPeople.get().toString();
            if (!text.isEmpty()) {
                System.out.println(Printable.lines(text));
            }
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
