/**
 * The controller's part in a loss. Start at {@link quire.controller.recovery.HistoryGuard}.
 *
 * <pre>
 * HistoryGuard    notices that the metadata has gone back, begins a new era, and records each accepted loss
 * RecoverySteps   orders what the controller does about that, before it decides anything else
 * IdFloors        picks ids, epochs and offsets above all that a lost history can have used
 * CatalogRescue   keeps the revoked logins and longer retentions that only the nodes remember, as SaferRows
 * PieceAuditor    brings routes and pieces back into agreement, by a RepairPlan
 * Histories       tells whether a partition has a Fork, of which an operator keeps one side
 * </pre>
 *
 * <p>Which partitions must then jump is metadata, in {@link quire.model.metadata.AcceptedLosses}. A jump and a repair are moves, in
 * {@code quire.feature.moves}. What a node gives up is set aside by {@code quire.broker.recovery}.
 *
 * <p>Uses {@code commit}. Called only on the controller's thread.
 */
package quire.controller.recovery;
