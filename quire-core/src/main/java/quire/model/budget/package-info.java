/** What a node's background work may take, given how its quiet tenants' writes fare. It is handed its clock. */
package quire.model.budget;
