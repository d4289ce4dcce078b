package quire.cli.operate;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.SettingsText;
import quire.input.TextFile;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.security.ClientLogin;
import quire.security.Secrets;
import quire.security.Verifier;

@Command(
        name = "operator",
        description = "Manage the logins of operators, which are in a file on every node.",
        subcommands = {OperatorCommand.Add.class, OperatorCommand.Revoke.class})
public final class OperatorCommand {
    private static final Duration LOCK_PATIENCE = Duration.ofSeconds(10);
    private static final Duration LOCK_RETRY = Duration.ofMillis(20);

    @Command(
            name = "add",
            description =
                    "Add a login to the file, or give it a new password, and print a client configuration for it.",
            footer =
                    "%nExample:%n  quire operator add operator.ada --file /etc/quire/security/operators > ada.properties")
    static final class Add implements Callable<Integer> {
        @Parameters(paramLabel = "LOGIN", description = "operator, or operator.NAME.")
        String login;

        @Option(
                names = "--file",
                required = true,
                paramLabel = "FILE",
                description = "`operators`, in the security folder.")
        Path file;

        @Option(
                names = "--read-only",
                description =
                        "It may see metrics, status and the console, but changes nothing and reads no messages. A new password keeps a login read-only.")
        boolean readOnly;

        @Mixin
        Output output;

        @Override
        public Integer call() throws IOException {
            if (!Login.isLegalName(login) || !Login.tenantOf(login).equals(Tenant.OPERATOR)) {
                throw new CommandFailure(CommandFailure.MISUSED, "an operator's login is operator, or operator.NAME");
            }
            Path authorities = file.toAbsolutePath().resolveSibling(Secrets.AUTHORITIES);
            var settings = new ClientLogin(login, add(login, file, readOnly), authorities).forJava();
            output.print(settings, () -> SettingsText.forJava(settings).stripTrailing());
            return 0;
        }
    }

    @Command(
            name = "revoke",
            description = "Take a login out of the file. A node that reads the file refuses it within seconds.",
            footer =
                    "%nExample, on every node:%n  quire operator revoke operator.ada --file /etc/quire/security/operators")
    static final class Revoke implements Callable<Integer> {
        @Parameters(paramLabel = "LOGIN", description = "operator, or operator.NAME.")
        String login;

        @Option(
                names = "--file",
                required = true,
                paramLabel = "FILE",
                description = "`operators`, in the security folder.")
        Path file;

        @Mixin
        Output output;

        @Override
        public Integer call() throws IOException {
            revoke(login, file);
            output.print(Map.of("revoked", login), () -> "Revoked " + login + " in " + file + ".");
            return 0;
        }
    }

    /** Returns the new password. */
    public static String add(String login, Path file) throws IOException {
        return add(login, file, false);
    }

    static String add(String login, Path file, boolean readOnly) throws IOException {
        String mark = ":" + Secrets.READ_ONLY;
        String password = Verifier.newPassword();
        String entry = login + ":" + Verifier.of(password).encode();
        edit(file, lines -> {
            boolean wasReadOnly = lines.stream()
                    .anyMatch(line -> isFor(login, line) && line.strip().endsWith(mark));
            lines.removeIf(line -> isFor(login, line));
            lines.add(readOnly || wasReadOnly ? entry + mark : entry);
        });
        return password;
    }

    static void revoke(String login, Path file) throws IOException {
        edit(file, lines -> {
            if (!lines.removeIf(line -> isFor(login, line))) {
                throw new CommandFailure(file + " has no login " + login);
            }
        });
    }

    private static boolean isFor(String login, String line) {
        return line.strip().startsWith(login + ":");
    }

    /** One at a time, or the later of two edits would write back the login that the other has revoked. */
    private static void edit(Path file, Consumer<List<String>> change) throws IOException {
        Path lock = lock(Files.exists(file) ? file.toRealPath() : file);
        try {
            List<String> lines = new ArrayList<>(
                    Files.exists(file)
                            ? TextFile.read(file).requireUtf8OutsideComments().lines()
                            : List.of());
            change.accept(lines);
            Secrets.writeForNode(file, String.join("\n", lines) + "\n");
        } finally {
            Files.deleteIfExists(lock);
        }
    }

    /** The file itself can't be locked, since each edit replaces it. */
    private static Path lock(Path file) throws IOException {
        Path lock = file.resolveSibling(file.getFileName() + ".lock");
        long began = System.nanoTime();
        while (true) {
            try {
                return Files.createFile(lock);
            } catch (FileAlreadyExistsException _) {
                if (System.nanoTime() - began > LOCK_PATIENCE.toNanos()) {
                    throw new CommandFailure("nothing was changed, since another command holds " + lock
                            + "; if none is running, remove it");
                }
                LockSupport.parkNanos(LOCK_RETRY.toNanos());
            }
        }
    }
}
