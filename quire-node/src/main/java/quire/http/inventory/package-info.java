/**
 * Sizes and lag of all topics, groups and queues, or of one tenant's. Each node gives an {@code InventoryShare} of what it leads, and the node
 * that asked joins them into an {@code Inventory}. Nothing is gathered until the console or a scrape asks.
 */
package quire.http.inventory;
