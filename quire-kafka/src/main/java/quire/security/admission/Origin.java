package quire.security.admission;

/**
 * Where a connection comes from, and what the port knew of that address when it came. Places and work are shared equally
 * between the reputations first, so that having many addresses wins nothing from callers that have logged in before.
 *
 * @param network an IPv4 address, or the first half of an IPv6 one
 */
record Origin(Reputation reputation, long network) {
    enum Reputation {
        HAS_LOGGED_IN,
        UNKNOWN,
        HAS_ONLY_FAILED
    }
}
