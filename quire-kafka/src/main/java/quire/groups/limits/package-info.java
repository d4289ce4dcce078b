/**
 * Bounds what groups make a node hold. {@link quire.groups.limits.Footprint} estimates it, {@link
 * quire.groups.limits.GroupMemory} keeps the accounts, and {@link quire.groups.limits.Admission} refuses a request
 * before the library acts on it. The limits that need no state are checked before a request is even queued.
 */
package quire.groups.limits;
