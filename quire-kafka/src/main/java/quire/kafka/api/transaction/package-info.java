/** The requests with which a producer starts, widens and ends its transactions. Those about groups are in {@code quire.groups.api}. */
package quire.kafka.api.transaction;
