/**
 * The values that every other package speaks in, and their byte formats.
 *
 * <p>Depends on nothing else in Quire.
 */
package quire.model;
