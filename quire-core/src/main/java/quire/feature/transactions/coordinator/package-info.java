/**
 * Decides each transaction's outcome, on the leader of a group journal. Start at
 * {@link quire.feature.transactions.coordinator.TransactionRules}; docs/internals/transactions.md has the protocol.
 */
package quire.feature.transactions.coordinator;
