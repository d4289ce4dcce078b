/** The coordinators of transactions, which live in the groups' shards and decide each transaction's outcome. */
package quire.feature.transactions;
