/**
 * A node's HTTP port: health, metrics, the JSON API and the console.
 *
 * <p>It sees its own node only through {@link quire.http.NodeView}, and other nodes only through their HTTP and Kafka
 * ports, so it can explain a cluster that has no controller. Everything is worked out when it is asked for: while
 * nobody asks, one thread sleeps and nothing is collected. The public records are the API's JSON.
 */
package quire.http;
