/**
 * One flat directory of files: the {@link quire.storage.disk.Disk} interface, its real implementation, and a wrapper
 * that keeps space in reserve and reads around bad sectors.
 *
 * <p>It knows nothing of what the files hold, and uses no other sub-package of storage. Any thread may call it, and
 * every call may block.
 */
package quire.storage.disk;
