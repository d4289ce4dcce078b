package quire.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * How many nodes some tenants' clients must talk to, as those clients saw it when the run ended.
 *
 * @param leaders summed over the tenants
 */
public record LeaderCount(int tenants, int leaders) {
    public static final LeaderCount NONE = new LeaderCount(0, 0);

    @JsonProperty
    public double mean() {
        return tenants == 0 ? 0 : (double) leaders / tenants;
    }

    public LeaderCount plus(LeaderCount other) {
        return new LeaderCount(tenants + other.tenants, leaders + other.leaders);
    }
}
