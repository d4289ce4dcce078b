/**
 * One sequence's client of one side. It turns the sequence's symbols into that side's names, ids and epochs
 * ({@link quire.system.differential.client.Binder}), and turns those in the answers back into what they mean
 * ({@link quire.system.differential.client.Normaliser}).
 */
package quire.system.differential.client;
