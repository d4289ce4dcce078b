package quire.testrunner;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Classes for the runner to run. Being nested, they are no part of the suite. */
final class Samples {
    private Samples() {}

    static List<TestClass> find(Class<?>... types) {
        return Discovery.find(
                Stream.of(types).map(DiscoverySelectors::selectClass).toList());
    }

    static class Mixed {
        @Test
        @Tag("cores:4")
        @Tag("real-disk")
        void skips() {
            abort("no such equipment");
        }

        @ParameterizedTest
        @ValueSource(ints = {1, 2, 3, 4, 5})
        void failsTheLastCase(int number) {
            if (number == 5) {
                fail("the fifth\ncase");
            }
        }
    }

    static class KnownIssue {
        @Test
        @ExpectedToFail
        void fails() {
            fail("as expected");
        }
    }

    static class BugInACallback {
        static class UnexpectedFailure extends RuntimeException {}

        @Test
        void noticesNothing() {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, new UnexpectedFailure());
        }
    }

    static class BrokenFixture {
        @BeforeAll
        static void start() {
            throw new IllegalStateException("no fixture");
        }

        @Test
        void first() {
            fail("never reached");
        }

        @Test
        void second() {
            fail("never reached");
        }
    }
}
