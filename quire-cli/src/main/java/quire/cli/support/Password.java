package quire.cli.support;

import java.io.IOException;
import java.io.InputStream;
import java.text.Normalizer;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;
import quire.input.TextFile;
import quire.security.Verifier;

/** A new password. Never an option's value, since anybody on the machine can read a process's arguments. */
public final class Password {
    @Option(names = "--password-stdin", description = "Read the password from standard input, rather than make one.")
    boolean given;

    public String get() throws IOException {
        if (!given) {
            return Verifier.newPassword();
        }
        return read(System.in);
    }

    static String read(InputStream in) throws IOException {
        // One line only, so that a person at a terminal needn't end the input.
        TextFile input = TextFile.readFirstLine("standard input", in).requireUtf8();
        return checked(input.lines().getFirst(), input, 1);
    }

    public static String checked(String password, TextFile file, long line) {
        Verifier.objectionTo(password).ifPresent(objection -> {
            throw file.error(line, objection);
        });
        whyItLooksLikeAnother(password)
                .ifPresent(cause -> System.err.printf(
                        "quire: warning: %s, line %d: the password %s, and works only if clients send that too%n",
                        file.name(), line, cause));
        return password;
    }

    /** Kafka's clients send a password's bytes as they are. One that is in use elsewhere may be meant, so it is neither changed nor refused. */
    private static Optional<String> whyItLooksLikeAnother(String password) {
        if (TextFile.hasInvisible(password)) {
            return Optional.of("has an invisible character, such as a no-break space");
        }
        if (!password.strip().equals(password)) {
            return Optional.of("begins or ends with a space");
        }
        if (!Normalizer.isNormalized(password, Normalizer.Form.NFC)) {
            return Optional.of("has a letter in another form than keyboards give, such as with a separate accent");
        }
        return Optional.empty();
    }

    public void print(String login, String password, Output output) {
        output.print(
                given ? Map.of("login", login) : Map.of("login", login, "password", password),
                () -> "Login:    " + login + (given ? "" : "\nPassword: " + password + "\nIt can't be shown again."));
    }
}
