/**
 * Keeps tenants' bills in the journals. Start at {@code UsageLedger}, which every replica derives from the committed entries.
 *
 * <p>Bytes in are the sizes of the batches that a journal commits. Reads and requests leave no entry of their own, so each
 * node's {@code ReportSender} appends what it has counted. A bill is the sum over all journals.
 *
 * <p>A ledger also keeps how its totals changed in each hour of about the last day. Older hours go to the {@code UsageArchive}, and
 * {@code HourlyBills} adds both up.
 *
 * <p>It belongs to the engine thread.
 */
package quire.feature.usage;
