# Batches that come after the sweep

Found by a tester of the core, by reading, and then shown in the simulator. A follower that was behind heard of a topic's deletion and swept its disk. Only then did
the topic's last batches reach it. Applying the entry that deletes them would have brought another sweep, but it caught up by installing a later state, and so never applied it. The messages
were never served, but were still in its files after the two minutes allowed, with no sweep to come.

A truncation or a dropped replica passes that entry by too. So the store itself now asks for a sweep whenever it writes a batch of a topic that it knows to be deleted
(`TopicEraser.onBatchWritten`). That costs a look-up in the catalog for each batch. `ErasureAtALaggardTest` shows it.

The request reaches the disk at the storage thread's next turn. A node that crashes before then, and also never applies the entry, erases the batches only with the next deleted topic.
