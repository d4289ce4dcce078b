package quire.testrunner;

import java.util.List;

/** Work for one process, on cores of its own. */
sealed interface Job {
    String name();

    /** How many it needs. On a smaller machine it gets them all. */
    int cores();

    double expectedSeconds();

    default boolean is(TestModule.Kind kind) {
        return this instanceof Tests tests && tests.module().kind() == kind;
    }

    /** Error Prone, NullAway and the format check, in a Maven build of their own. */
    record Analysis(String name, int cores, double expectedSeconds) implements Job {
        Analysis() {
            this("analysis", 4, 90);
        }
    }

    /**
     * @param selectors JUnit's identifiers of what to run
     * @param sharesState whether this is one class whose tests belong together, and so keep their concurrency
     */
    record Tests(
            String name,
            TestModule module,
            Needs needs,
            boolean sharesState,
            double expectedSeconds,
            List<String> selectors)
            implements Job {
        @Override
        public int cores() {
            return needs.cores();
        }
    }
}
