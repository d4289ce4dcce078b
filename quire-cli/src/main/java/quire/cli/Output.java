package quire.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Prints a command's result for people, or with {@code --json} for programs. */
final class Output {
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    void print(Object result, Supplier<?> forPeople) {
        try {
            String text = json
                    ? new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(result)
                    : forPeople.get().toString();
            if (!text.isEmpty()) {
                System.out.println(text);
            }
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
