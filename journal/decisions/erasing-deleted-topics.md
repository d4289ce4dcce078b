# Erasing deleted topics
<!-- index: Storage | a deadline for a deleted topic's messages to leave the disks -->

**Problem.** Files are rewritten when enough of them is dead. A small tenant's messages lie among many that are kept, so they
were still on the disks 13 minutes after its deletion, and nothing would ever have had to remove them.

**Options.** Only the last was built.

- *A key for each tenant, destroyed at deletion.* Every byte would be encrypted and decrypted, for the sake of a rare event.
- *Zeroing the records in place.* Files would no longer be immutable, and a zeroed record looks like damage.
- *A sweep after deletions*, which reads the tables of contents and splits the files that hold a deleted topic's batch.
  Splitting is already safe against crashes. Spares and the ends of reused files have no table of contents, so they all go.

**What starts one.** The catalog counts deletions, and the store remembers the count that it has dealt with, in a file's name.
That covers a node that was down, and replicas that have moved away. The count was first worked out from the next topic number,
which stopped being right when those numbers began to jump at each new controller.

**The price.** A tenant that deletes a written topic every minute has every node give up its spares that often, and rewrite its
newest segments. The rewriting is capped at 32 MiB a second, which is why the deadline grows with the store. We haven't measured
such a tenant at the target's rate.

**On three real nodes** taking 20 MB a second, with 300 to 400 MB each, a deleted topic's text was in no file after 7 s. A second
topic, deleted just after that, took 26 s. Quiet tenants' p99 over that run was 29 ms.

## The rules in 0.4.0

Nothing is done until a topic is deleted. Five seconds later, and at most once a minute, `TopicEraser` closes the open segment,
deletes the spares, cuts off the unwritten ends of reused files, and reads every table of contents. A file of which a quarter or more
is the topic's is then rewritten, at up to 32 MiB/s. In other files, the topic's records are overwritten with zeros where they lie, after the next checkpoint. So the cost follows what was deleted, and not what is kept. A restart repeats a sweep that wasn't finished, and a batch of the topic that arrives late brings another.
