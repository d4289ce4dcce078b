/** What a transaction's coordinator and the leaders of its partitions say to each other. */
package quire.feature.transactions.protocol;
