# What a preview of a loss couldn't see
<!-- index: Recovery from a loss | two gaps that earlier fixes had left are closed, and the previews name the doubts that remain -->

Found by an independent reading of what earlier entries had left, against the rule that a loss is never larger than what the operator was shown.

| Left by | Now |
|---|---|
| [An added node was missed while the voters waited](the-preview-missed-added-nodes.md) | Fixed. No controller hears hellos then, but the node has greeted the voters' processes. They list those too, so the preview asks it, and refuses while it doesn't answer. `ForgottenNodesTest.thePreviewAsksAnAddedNode…` |
| [A loss between two questions passed for a group's deletion](../queues/a-reservation-outlived-its-group.md) | Fixed. Before it drops the row, the leader confirms its metadata, and sees that no loss was accepted since the first question. That costs one call to the controller, only when a group has gone. `CompactedQueueTest.groupThatLeavesTheList…` removes the row by hand, since a real loss takes longer than a question's patience |
| [A hidden commit's batches that are only in the bucket](a-hidden-commit-went-unnamed.md) | The preview no longer says that they are set aside, and they [can be read from there](evicted-messages-were-not-set-aside.md). The commit stays hidden: its marker is gone, and showing it could show an abort |
| [The first preview names no fork after a restart](a-fork-outside-the-three-best-logs.md) | It now says that such a journal stops with both histories, and is asked about again. Nothing goes before that second preview. Nodes' reports can't tell an old log from another history |
| [A moved queue goes back to its cut](../queues/a-moved-queue-kept-its-room.md) | The warning of `journal accept-loss` says so. The only record of those finishes was in the journal that is lost, and no message is |
| [A journal had moved to forgotten nodes that are all down](a-journal-that-nobody-held-went-unasked.md) | **No fix is possible.** Every running disk is older than those nodes, so its bytes are those of a cluster that never had them, which must be able to go on. Refusing both would leave no way back from any snapshot. The preview says so, and tells the operator to start any other node first. `LogsAfterLostMetadataTest.aJournalThatHadMovedToForgottenNodes…` is expected to fail |
