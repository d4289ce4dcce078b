package quire.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.model.Login;
import quire.model.Tenant;
import quire.security.ClientLogin;
import quire.security.Secrets;
import quire.security.Verifier;

@Command(
        name = "operator",
        description = "Manage the logins of operators, which are in a file on every node.",
        subcommands = {OperatorCommand.Add.class, OperatorCommand.Revoke.class})
final class OperatorCommand {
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

        @Mixin
        Output output;

        @Override
        public Integer call() throws IOException {
            if (!Login.isLegalName(login) || !Login.tenantOf(login).equals(Tenant.OPERATOR)) {
                throw new CommandFailure(CommandFailure.MISUSED, "an operator's login is operator, or operator.NAME");
            }
            Path authorities = file.toAbsolutePath().resolveSibling(Secrets.AUTHORITIES);
            var settings = new ClientLogin(login, add(login, file), authorities).forJava();
            output.print(settings, () -> LocalSecurity.lines(settings).stripTrailing());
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
            List<String> lines = linesOf(file);
            if (!lines.removeIf(line -> isFor(login, line))) {
                throw new CommandFailure(file + " has no login " + login);
            }
            write(file, lines);
            output.print(Map.of("revoked", login), () -> "Revoked " + login + " in " + file + ".");
            return 0;
        }
    }

    /** Returns the new password. */
    static String add(String login, Path file) throws IOException {
        String password = Verifier.newPassword();
        List<String> lines = linesOf(file);
        lines.removeIf(line -> isFor(login, line));
        lines.add(login + ":" + Verifier.of(password).encode());
        write(file, lines);
        return password;
    }

    private static List<String> linesOf(Path file) throws IOException {
        return new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    }

    private static boolean isFor(String login, String line) {
        return line.strip().startsWith(login + ":");
    }

    private static void write(Path file, List<String> lines) throws IOException {
        Secrets.writeForNode(file, String.join("\n", lines) + "\n");
    }
}
