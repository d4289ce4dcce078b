/**
 * Compares transactions with Kafka's. Both end them in their own time, so these requests go one at a time, each once the last has
 * taken full effect. Start at {@link quire.system.differential.transactions.TransactionScript}.
 */
package quire.system.differential.transactions;
