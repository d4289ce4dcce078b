/** The URLs about usage: a node's share of the totals, and the whole cluster's bills by the hour. */
package quire.http.bills;
