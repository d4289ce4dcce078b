/**
 * Load control: whether a node's quiet writes are late, and what busy tenants and background work may take meanwhile.
 * It sees only the model, and is handed its clock. See docs/internals/load-control.md.
 */
package quire.flow;
