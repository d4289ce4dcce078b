/** The coordinators of transactions, which live in the groups' shards and decide each transaction's outcome. */
@UsesFeatures({"moves", "producers"})
package quire.feature.transactions;

import quire.spi.UsesFeatures;
