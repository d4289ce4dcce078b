/**
 * Transactions as partitions see them. docs/internals/transactions.md has the design.
 *
 * <ul>
 *   <li>{@code PartitionTransactions} is what a journal keeps: the transactions that are open in each piece, and those that were aborted.
 *   <li>{@code TransactionGate} and {@code TransactionWriter} are the leader's way of beginning and ending them.
 *   <li>{@code AbortSearches} tells readers which batches were aborted.
 * </ul>
 */
package quire.feature.transactions.partition;
