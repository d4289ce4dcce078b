package quire.http.report;

import java.util.List;
import quire.feature.usage.HourlyBills;

/**
 * {@code /api/bills}: usage by the hour, for the whole cluster.
 *
 * @param from when the hour begins that is first in each bill's arrays
 * @param gaps each is a reason why the bills may be wrong
 */
public record HourlyReport(String from, List<HourlyBills.Bill> bills, List<String> gaps) {}
