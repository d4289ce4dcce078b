/** The coordinators' replicated table, with a row for each transactional id. Start at {@link quire.feature.transactions.state.TransactionRow}. */
package quire.feature.transactions.state;
