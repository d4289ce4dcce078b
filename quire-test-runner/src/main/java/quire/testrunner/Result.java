package quire.testrunner;

import java.util.Locale;

/**
 * How one test ended. Workers report these as lines of tab-separated text.
 *
 * @param key {@code package.Class}, {@code package.Class#method} or, for one case, {@code package.Class#method[3]}
 * @param detail why it failed or was skipped
 */
record Result(Status status, String key, double seconds, String detail) {
    enum Status {
        PASSED,
        FAILED,
        SKIPPED,
        FAILED_AS_EXPECTED,
        /** Not a test: a whole class has ended, and this is its time with its fixtures. */
        CLASS_ENDED
    }

    private static final int MAX_DETAIL_CHARS = 600;

    static Result parse(String line) {
        String[] fields = line.split("\t", 4);
        return new Result(Status.valueOf(fields[0]), fields[1], Double.parseDouble(fields[2]), fields[3]);
    }

    String line() {
        String flat = detail.replaceAll("[\\s\\p{Cntrl}]+", " ").strip();
        String shown = flat.substring(0, Math.min(flat.length(), MAX_DETAIL_CHARS));
        return String.format(Locale.ROOT, "%s\t%s\t%.2f\t%s", status, key, seconds, shown);
    }

    String className() {
        return key.split("#", 2)[0];
    }
}
