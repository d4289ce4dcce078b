package quire.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the launcher on a machine that seems to have 16 cores, with a {@code java} that prints its arguments. */
class LauncherTest {
    private static final String THRIFTY = "-XX:C1MaxInlineSize=8";

    @TempDir
    Path home;

    @BeforeEach
    void install() throws IOException {
        write("bin/quire", Files.readString(Path.of("src/main/dist/bin/quire")));
        write("bin/find-jdk", "");
        write("bin/java", "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
        write("bin/nproc", "#!/bin/sh\necho \"${OMP_NUM_THREADS:-16}\"\n");
        // It reads this folder's proc and sys.
        write(
                "bin/count-cores",
                Files.readString(Path.of("src/main/dist/bin/count-cores")).replace("$1/", home + "/"));
    }

    private void write(String name, String text) throws IOException {
        Path file = home.resolve(name);
        Files.createDirectories(file.getParent());
        Files.setPosixFilePermissions(Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
    }

    private List<String> launch(Map<String, String> variables) throws IOException {
        return launch("node", "--id=1", variables);
    }

    private List<String> launch(String first, String second, Map<String, String> variables) throws IOException {
        var builder = new ProcessBuilder("bash", home + "/bin/quire", first, second).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().putAll(variables);
        builder.environment()
                .putAll(Map.of("JAVA_HOME", home.toString(), "PATH", home + "/bin:" + System.getenv("PATH")));
        return List.of(new String(builder.start().getInputStream().readAllBytes(), UTF_8).split("\n"));
    }

    @ParameterizedTest
    @CsvSource({
        "1.5, true",
        ".3, true",
        "2.00, true",
        "' 2\r', true",
        "1500m, true",
        "2.05, false",
        "2001m, false",
        "08, false",
        "'', false"
    })
    void aShareOfTheCoresIsRoundedUp(String cores, boolean isSmall) throws IOException {
        List<String> words = launch(Map.of("QUIRE_CORES", cores));

        assertThat(words.getFirst()).startsWith("--enable-native-access");
        assertThat(words.contains(THRIFTY)).isEqualTo(isSmall);
    }

    @ParameterizedTest
    @ValueSource(strings = {"two", "0", "-1", "1,5", "."})
    void anyOtherValueIsRefusedByName(String cores) throws IOException {
        assertThat(launch(Map.of("QUIRE_CORES", cores)))
                .singleElement()
                .asString()
                .contains("QUIRE_CORES must be", cores);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseZGC\n-Xmx2g\n", "-XX:+UseZGC\t-Xmx2g", "-XX:+UseZGC\r\n-Xmx2g\r"})
    void flagsMayBePartedByAnyWhiteSpace(String flags) throws IOException {
        assertThat(launch(Map.of("JAVA_OPTS", flags)))
                .containsSequence("-XX:+UseZGC", "-Xmx2g", "quire.cli.Quire")
                .doesNotContain("-XX:+UseG1GC", "-Xmx1g");
    }

    @Test
    void onlyAFlagsNameReplacesADefault() throws IOException {
        assertThat(launch(Map.of("JAVA_OPTS", "-XX:HeapDumpPath=/PROGRAMS/UseZGC -XX:+UseDynamicNumberOfGCThreads")))
                .contains("-Xmx1g", "-XX:+UseG1GC", "-XX:ParallelGCThreads=4");
        assertThat(launch(Map.of("JAVA_TOOL_OPTIONS", "-XX:MaxRAMPercentage=50")))
                .doesNotContain("-Xmx1g");
    }

    @ParameterizedTest
    @CsvSource({
        "-Xmx256m, true",
        "-Xmx2256m, false",
        "-Xmx256m -Xmx8g, false",
        "-Xmx256m -XX:MaxDirectMemorySize=1g, false"
    })
    void onlyASmallHeapIsAllowedMoreMemoryOffIt(String flags, boolean isAllowed) throws IOException {
        assertThat(launch(Map.of("JAVA_OPTS", flags)).contains("-XX:MaxDirectMemorySize=512m"))
                .isEqualTo(isAllowed);
    }

    @Test
    void aWorkersCommandsGetTheCallersOwnJavaAndClassPath() throws IOException {
        write("bin/find-jdk", "export JAVA_HOME=" + home + "/found");
        write("found/bin/java", "#!/bin/sh\nprintf '%s\\n' \"$JAVA_HOME\" \"${CLASSPATH-unset}\" \"$@\"\n");
        write("lib/quire.jar", "");

        assertThat(launch("queue", "consume", Map.of("CLASSPATH", "my $app/*")))
                .startsWith(home.toString(), "my $app/*")
                .containsSequence("-cp", home.toRealPath() + "/lib/quire.jar");
        assertThat(launch("queue", "consume", Map.of())).startsWith(home.toString(), "unset");
    }

    @Test
    void anotherProgramsNumberOfThreadsIsNoNumberOfCores() throws IOException {
        assertThat(launch(Map.of("OMP_NUM_THREADS", "1"))).isEqualTo(launch(Map.of()));
    }

    @ParameterizedTest
    @CsvSource({
        "0::/, cpu.max, 150000 100000, true",
        "0::/a.slice/b.service, a.slice/cpu.max, 200000 100000, true",
        "0::/, cpu.max, 200001 100000, false",
        "0::/, cpu.max, max 100000, false",
        "'3:cpu,cpuacct:/docker/unseen', cpu/cpu.cfs_quota_us, 50000, true",
        "3:cpu:/, cpu/cpu.cfs_quota_us, -1, false"
    })
    void aQuotaOfTwoCoresMakesASmallMachine(String group, String file, String limit, boolean isSmall)
            throws IOException {
        write("proc/self/cgroup", "4:cpuset:/other\n" + group + "\n");
        write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
        write("sys/fs/cgroup/" + file, limit + "\n");

        List<String> words = launch(Map.of());

        assertThat(words.getFirst()).startsWith("--enable-native-access");
        assertThat(words.contains("-XX:TieredStopAtLevel=1")).isEqualTo(isSmall);
    }
}
