/**
 * Every message between nodes. {@link quire.protocol.Messages} gives each kind its number.
 *
 * <p>Depends only on {@code model}.
 */
package quire.protocol;
