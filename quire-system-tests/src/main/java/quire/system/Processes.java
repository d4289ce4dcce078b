package quire.system;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Starts child processes that cannot outlive this JVM. */
public final class Processes {
    private static final Duration COMMAND_LIMIT = Duration.ofMinutes(3);

    /** Covers a JVM that is itself killed, and so runs no shutdown hook. */
    private static final List<String> DIE_WITH_PARENT =
            isInstalled("setpriv") ? List.of("setpriv", "--pdeathsig", "KILL") : List.of();

    /** Linux sends that signal when the parent <em>thread</em> ends, so one lasting thread starts every child. */
    private static final Executor PARENT = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("process-parent").daemon().factory());

    static {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    }

    /** How a command ended, and what it printed. */
    public record Result(int exitCode, String out, String err) {
        /** The standard output of a command that had to succeed. */
        public String checked() {
            if (exitCode != 0) {
                throw new IllegalStateException("exit code " + exitCode + ": " + err + out);
            }
            return out;
        }
    }

    private Processes() {}

    public static Process start(ProcessBuilder builder) {
        builder.command(Stream.concat(DIE_WITH_PARENT.stream(), builder.command().stream())
                .toList());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return builder.start();
                            } catch (IOException e) {
                                throw new CompletionException(e);
                            }
                        },
                        PARENT)
                .join();
    }

    public static Result run(String... command) {
        return run("", List.of(command));
    }

    /** Runs a command to its end, with the given standard input. */
    public static Result run(String input, List<String> command) {
        Path scratch = Directories.temporary("quire-command");
        try {
            Process process = start(new ProcessBuilder(command)
                    .redirectInput(
                            Files.writeString(scratch.resolve("in"), input).toFile())
                    .redirectOutput(scratch.resolve("out").toFile())
                    .redirectError(scratch.resolve("err").toFile()));
            int exitCode = awaitExit(process, COMMAND_LIMIT, String.join(" ", command));
            return new Result(
                    exitCode, Files.readString(scratch.resolve("out")), Files.readString(scratch.resolve("err")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Directories.delete(scratch);
        }
    }

    /** Returns the exit code, or kills the process and fails if it overstays. */
    public static int awaitExit(Process process, Duration limit, String what) {
        try {
            if (process.waitFor(limit)) {
                return process.exitValue();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
        throw new AssertionError(what + " did not exit within " + limit.toSeconds() + " s");
    }

    public static boolean isInstalled(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }
}
