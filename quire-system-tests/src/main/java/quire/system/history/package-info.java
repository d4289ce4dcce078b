/** The record of what clients sent and got back: all that passes from the recorder to the checker. */
package quire.system.history;
