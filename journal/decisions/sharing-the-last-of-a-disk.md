# Sharing the last of a disk
<!-- index: Storage | who is refused first as the disks fill -->

**Problem.** One tenant with endless retention filled the disks within its quota, and then every tenant was refused. So were
consumer groups, whose members looked for a coordinator for ever and read nothing, with no error.

**Who is refused first.** Three rules were considered.

- *Those that write fastest.* A filler that slows down gets in again, and a busy tenant whose data expires as fast as it comes
  takes no space at all.
- *Those that store most.* That refuses an old, large tenant which writes a message a minute.
- *Those that have grown since space became scarce*, unless they store little. This was built. The allowance is a part of the
  room that is left, as in a switch's shared buffer, so no number of fillers takes all of it.

A journal goes by the second best of its disks. Going by the worst would let one small disk stop a tenant that the other two
replicas could serve, as they did before.

**On real nodes**, three of them on file systems of 400 MB: a producer at full speed was refused with 65 MiB left, while a quiet
one had all of its 1,043 messages acknowledged, and groups of both protocols formed, read and committed, also with a node killed.
With all but 1 MiB then taken by another file, groups still worked, from the reserve files.

**What that run showed.** The nodes became full a moment apart, so many journals were left with two replicas in sync, and a full
follower was sent no entries. One more lost node would have stopped those journals' groups. Such a follower is now fed when the
journal can't go on without it.

**A wrong guess.** Joins were first refused with `KAFKA_STORAGE_ERROR` when even the groups' room was gone. Java's consumer threw,
but kcat went on waiting in silence, so joins were given `UNKNOWN_SERVER_ERROR`. That was wrong too: it is fatal to a Java consumer of the
newer protocol, which then read nothing even once there was room. Joins and commits get `COORDINATOR_NOT_AVAILABLE`, and the node's log tells of the disk.

## The rules in 0.4.0

While space is scarce, a tenant may write if it stores less than half of what is left before full, or has grown by less than a
sixteenth of that since the scarcity began. Each leader judges this for its own journals (`QuietReserve`). Data that expires is
taken off, so a tenant that stays the same size goes on writing. One scarce disk among a journal's three refuses nobody,
because the other two can go on without it. Refused batches get a retriable error. Reads, retention and rewriting go on at
every stage.

Dead letters that retention waits for pass every stage, since nothing can be freed before them (`DiskOverdraft`). On each leader, a tenant's may come to half of what is then left before the next stage, which is a third of what
was there at first. That begins anew once there is more room than at first. An exhausted disk counts only half of what it keeps for rewriting. Short of exhaustion, each tenant has at least 2 MiB.

If something else takes the last byte, reserve files
are given up one by one, but for those that a whole checkpoint needs. One of those is lent to set a short undecided tail aside, since a replica can't follow until it has. If those run out too, flushes wait and are tried again ten times a second; a restart
doesn't help until a few megabytes are freed. Any other failed write or flush stops the store for good.

A follower with a full disk is left out of its in-sync sets, and is sent no entries unless the journal has no other second
replica. So it asks its leaders where
their partitions now start on disk, and frees what lies before that (`EarlyTrims`), until it has room to catch up. It asks every
two seconds, or as seldom as once a minute if the answer is large (`TrimPollTimer`).

Space is *exhausted* when free space and the spare reserve files are down to half of those files, plus room for checkpoints to grow: four times the state, or half the margin if that is less.
