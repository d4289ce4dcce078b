/**
 * The load generator's command line, and the order of a run: create topics, load them, search, verify, report.
 *
 * <p>It speaks only the Kafka protocol and depends on no other part of Quire, so that it treats every broker alike.
 */
package quire.bench;
