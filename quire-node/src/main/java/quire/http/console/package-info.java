/**
 * The URLs behind the console's pages. Tenants may use them too. Lists are cut down by the same {@code Caller} as on the Kafka port, and
 * whatever reads or changes one topic, group or queue goes through that port, with the user's login.
 */
package quire.http.console;
