/**
 * Shares the coordinator's time among tenants. Start with {@link quire.groups.scheduling.FairScheduler}, the one thread
 * that owns all group state. The library's timers and its matching of patterns are replaced by ones that know whose
 * work they do.
 */
package quire.groups.scheduling;
