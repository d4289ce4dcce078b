/**
 * This node as the controller's client: it registers and follows the metadata ({@code MetadataFeed}), passes on admin
 * calls ({@code AdminCalls}), and reserves producer ids ({@code ProducerIds}).
 *
 * <p>It may use {@code link}, {@code scheduling} and {@code status}, and knows nothing of hosted journals. It belongs
 * to the engine thread, and saves the catalog on the maintenance thread.
 */
package quire.broker.metadata;
