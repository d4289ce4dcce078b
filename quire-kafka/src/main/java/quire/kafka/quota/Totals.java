package quire.kafka.quota;

/**
 * The part of a tenant's {@link Usage} that can't be worked out again, and so must outlast the process.
 *
 * @param tenantId so that a later tenant of the same name isn't billed for it
 */
public record Totals(String tenant, long tenantId, long bytesIn, long bytesOut, long requests) {}
