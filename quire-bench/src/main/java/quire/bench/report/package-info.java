/** What a run measured: values that turn into JSON and back, and that add up across shards. Opens no socket. */
package quire.bench.report;
