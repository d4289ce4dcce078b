/**
 * Loads a cluster with stock Java clients and raw probes, and records all that they send and get back.
 *
 * <p>Needs only a bootstrap address, so it can run on another machine. It judges nothing: that is the checker's job.
 */
package quire.system.recorder;
