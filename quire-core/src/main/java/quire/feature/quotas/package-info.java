/**
 * Makes quotas on rates and on groups hold for the whole cluster, though each node enforces them alone and no request waits
 * for another node. Nothing here is stored, and a node that hears from nobody allows at most the whole quota.
 *
 * <ul>
 *   <li>Rates: a {@code RateMeter} counts what a tenant spends on one node. {@code RateExchange} reports that to the tenant's
 *       <em>keeper</em>, whose {@code RatePool} answers with the node's share.
 *   <li>Groups: {@code GroupHoldings} counts what a tenant holds on one node. {@code HoldingsExchange} tells the other nodes,
 *       more exactly as the tenant nears a limit. {@code JournalFigures} keeps what they tell through a failover.
 * </ul>
 *
 * <p>The front end owns the meters and holdings, and any thread may use them. The rest belongs to the engine thread.
 */
package quire.feature.quotas;
