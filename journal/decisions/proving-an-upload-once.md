# Proving an upload once
<!-- index: Storage | one whole read soon after the upload, a committed mark, and one small GET at the eviction -->

**Problem.** Every byte was downloaded twice: compared inside its upload's slot, and decoded again before its eviction. The second read made a rebuild as slow as copying.
An emptied node with 1.5 GB local took 22 s, and with 5.1 GB 43 and 49 s, since a journal was read back at 150 MB/s. A node's hour would have taken four minutes at best, after ten of grace.

## Options

| proof | downloads | misses |
|---|--:|---|
| Compare at the upload, decode at the eviction | 2 | Damage after the eviction, which is 167 of an object's 168 hours |
| **Read whole once, and the last frame at the eviction** | 1.0 | Also damage to a part of an object in its first hour |
| The server's checksum, and a sample | 0.05 | Also a server that checks and then stores wrongly, and a rare bug in our encoding. Not built |
| The server's checksum and a HEAD | 0 | Nearly everything. MinIO answered a HEAD with the right checksum after its data file had been removed |

## Choices
- **The mark is a first object and a list of exceptions,** not a position. With a position, one object that can be neither read nor uploaded again would stop the whole journal's evictions. Now it stops only its own pieces, as before.
- **The list holds directories.** An unproven object may be in a run by the time that a new leader looks for it, and the map isn't sorted by object.
- **`MapChanged` names the unproven objects that it retires.** A separate entry after the pass would have rested on the leader's belief that the pass had replaced them.
- **A backup waits for the proofs of what it has listed.** Cutting its pieces at the mark would leave extents beyond their ends in its runs, which a restored journal would then overlap. Only holding its stated time back would let it name a damaged object.
- **The proof reads the directory and the footer too.** The old comparison covered them, and a lost map is made anew from them.
- **The eviction reads an extent's table, if it has one.** That is a few hundred bytes, where the last block took two GETs and up to 1 MiB.
- **Committing after the proof, with the slot released, would have been simpler:** nothing unproven would ever count. It ties uploads to reads, though, so that pacing the proofs would hold up the uploads' commits, and a failover would send everything unproven again. It wasn't built.
- **Damage in the only copy** used to be cured by evicting up to the tiered offset. It now stops at the first unproven extent.

## Rebuilds
- An empty replica waited 2 s for each halving of what could be evicted, whatever was at stake. It now waits a second for each GB, so an eviction that never comes adds a tenth to the copying. This wasn't measured by itself.
- With a bucket the grace is three minutes. One minute would make every slow reboot cost the other replicas their local hour.

## Numbers
`benchmarks/bucket-speed rebuild`, with MinIO over HTTPS at 30 ms a request.

One run each, under 10,000 messages a second. The nodes shared six cores at the lowest priority on a busy machine, so trust the bytes more than the times. The seconds include the node's start.

| local | seconds | copied | downloaded over uploaded | quiet p99, ms |
|---|--:|--:|--:|--:|
| 47 MB | 13.7 | 35 MB | 1.00 | 3,600 |
| 455 MB | 15.5 | 43 MB | 1.01 | 640 |
| 2.2 GB | 8.6 | 34 MB | 1.00 | 69 |
| 2.2 GB, on three cores that a full run of the tests also used | 45.7 | 25 MB | 1.23 | 39,000 |
| 6.5 GB | 12.6 | 40 MB | 1.01 | 320 |

The fourth run's clients stalled for 44 s. Its load had stalled for 65 s before any fault, so starvation is the likely cause, but that wasn't shown. 20 GB wasn't tried, and nor was a quiet machine.

## What it costs
While a store returns wrong bytes for every read, each failed pass leaves an orphan, about two a minute for each journal, until a thorough pass sweeps them. An upload used to repeat its one key instead.

## The rules in 0.4.0

An upload counts as soon as the bucket has accepted it, but it is **unproven**. The leader then reads all its extents and its directory back, as a reader would, and commits `Proven` (`Prover`).
The journal's state has the **mark** (`Proofs`): the first object that was uploaded this way, and those that are still unproven. So a new leader reads nothing twice.

- An object that fails its proof is uploaded again from the disk. Until then, nothing in it is evicted, nor anything behind it in the same piece.
- A backup is written only once every upload that it names has been read back.
- Rewritten objects, runs of the map and backups are compared whole before they count, since they may replace the only copy.
- Uploads pause while 128 objects are unproven.
- The mark doesn't cover objects from before cluster version 3, a rebuilt map or an accepted loss. Until that version, an upload is compared whole before it counts.
