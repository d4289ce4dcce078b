# The preview of a loss missed added nodes
<!-- index: Recovery from a loss | after a restart of all nodes, it asked only those that the old metadata listed -->

Found by an independent test of the fixes to forgotten journals.

**How it showed.** Three nodes had been added since the controllers' copies, and all six were restarted. The preview named no loss, though accepting it set aside messages that only the added nodes held. They were running, and one was the witness.

**Cause.** The preview learns of nodes from the controllers' metadata and from each node's. A node that has restarted under a halted controller has none.

**Fix.** A halted controller's catalog also lists the nodes that have called it.

Where the voters themselves wait, no controller hears calls. That was [mended later](what-a-preview-cannot-see.md).

**Test.** `ControllerDiskLossTest.thePreviewAsksANodeThatWasAdded…`.
