package quire.http.client;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.OneTenant;
import quire.feature.usage.UsageArchive;
import quire.http.Request;
import quire.input.InputException;
import quire.input.Times;

/**
 * Whose hours are wanted, and which.
 *
 * @param tenant a name, whoever has had it, or null for all in the part
 * @param part one partition of the archive
 */
public record BillQuery(@Nullable String tenant, int part, Instant from, Instant to) {
    /** The longest period. It bounds the memory that one answer takes. */
    public static final Duration LONGEST = Duration.ofDays(32);

    public static BillQuery ofTenant(String tenant, Instant from, Instant to) {
        return new BillQuery(tenant, UsageArchive.partitionOf(tenant), from, to);
    }

    public static BillQuery of(Request request) {
        Instant from = Times.wholeHour("from", request.text("from"));
        Instant to = Times.wholeHour("to", request.text("to"));
        if (!from.isBefore(to) || to.isAfter(from.plus(LONGEST))) {
            throw new InputException("to must be after from, by " + LONGEST.toDays() + " days at most");
        }
        if (request.has("tenant") && request.has("part")) {
            throw new InputException("give either tenant or part, not both");
        }
        if (request.has("tenant")) {
            return ofTenant(request.text("tenant"), from, to);
        }
        int part = request.number("part");
        if (part < 0 || part >= UsageArchive.PARTITIONS) {
            throw new InputException("part must be from 0 to " + (UsageArchive.PARTITIONS - 1));
        }
        return new BillQuery(null, part, from, to);
    }

    public Predicate<String> tenants() {
        return tenant == null ? name -> UsageArchive.partitionOf(name) == part : new OneTenant(tenant);
    }

    String toParameters() {
        return (tenant == null ? "part=" + part : "tenant=" + ApiClient.escape(tenant)) + "&from=" + from + "&to=" + to;
    }
}
