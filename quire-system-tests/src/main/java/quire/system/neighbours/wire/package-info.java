/** A blocking client for secure loopback nodes that, unlike a stock one, hides no error and sends whatever it is given. */
package quire.system.neighbours.wire;
