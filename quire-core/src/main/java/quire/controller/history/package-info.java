/**
 * Notices when the controllers' metadata has gone back, as after a start from old disks, and keeps ids from being reused.
 *
 * <p>Uses {@code commit}. Once an operator has accepted such a loss, it resets every node's and journal's row.
 * Called only on the controller's thread.
 */
package quire.controller.history;
