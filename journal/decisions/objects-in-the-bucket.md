# The formats of objects and of the map
<!-- index: Storage | one row type for directories, block tables and the map, and checksums that cover the place -->

**Problem.** A node takes in 13 TB a day at the target, and a week of that on local disks costs twelve times what the machines do. Old messages
must go to a bucket, in objects that thousands of partitions share, with no row for each object in the heap. A bucket can return short, damaged or
wrong bytes, and none of that may reach a consumer. This entry covers the formats and the client. Nothing uploads yet.

## Choices
- **One row type.** An object's directory, an extent's table of blocks and the map's nodes are all lists of `Extent`, in the local index's
  packing, which became `Differences`. Three record types with fixed fields would have taken about 96 bytes a row.
- **The table follows its blocks.** The plan had it in front. Its rows hold positions, and their varints' length depends on those positions, so that was
  circular. The map knows the table's length, so a reader loses nothing. An extent of one block has no table.
- **Checksums cover the object's name and the position**, so the wrong range fails as damage does.
- **A block says whose it is.** The first version checked only offsets, times and sizes against the map's row. Two quiet pieces' first batches can agree in all of
  those, so a wrong row would have served another tenant's message. A block now begins with its piece and birth, at about 15 bytes.
- **No gaps inside an extent.** A compacted copy keeps its gaps inside batches, and an accepted loss puts them between pieces. So a gap is always damage.
  Generations, keys and aborted transactions have no reserved bytes: rows can gain fields, and older readers skip them.
- **An inner node of the map keeps its last extent's ends and the highest timestamp under it.** One walk then answers by offset, byte, journal time, epoch and timestamp.
- **A prefix's owner is a key, `owner/CLUSTER`.** One `identity` object would have to be overwritten, or need a conditional PUT, which some servers ignore.
- **Only `NoSuchKey` means that an object is gone.** A bare 404 may be a proxy's, or the wrong endpoint's.
- **The credentials file is parsed by the SDK, but only its keys are used.** The SDK's profile provider would follow `credential_process` and `credential_source`.

## Numbers
One thread, 64 MiB in memory, the best of eight, on a busy machine:

| batches | overhead | write, MB/s | read and check, MB/s | map, bytes an extent |
|---|--:|--:|--:|--:|
| One of 1.1 KB for each piece | 4.7% | 1,950 | 680 | 25 |
| Nine for each piece, as five quiet minutes give | 0.9% | 2,630 | 3,370 | 28 |
| 2,000 of 16 KB for each piece | 0.04% | 4,720 | 9,710 | under 40 in a week's run |

A leader uploads 50 MB/s at the target, so the format costs it about 2% of a core. A look-up in a hot piece's week of 86,400 extents takes two GETs.
Jazzer ran 571,500 inputs with repaired checksums, and found nothing.

## Not built
The stack of runs with its replacements, the list of objects and sizes that collection needs, and the cache of nodes. They depend on the journal's entries.
`S3Bucket` has run only against S3Proxy 4.1.0.

## The rules in 0.4.0

An **object** holds batches of many pieces of one journal. One piece's consecutive batches in it are an **extent**. Pieces share objects only within one
class of retention (up to 3 hours, 36 hours, 8 days, 45 days, and longer), so most objects die whole.

The **map** says where each extent lies. It is a few immutable **runs**, themselves in the bucket, and the directories of the latest objects, which are in the journal's state
(`Tiers`). Those are written out every five minutes, or at 8,192 extents, merged with the runs that are at most twice as large. Uploads pause at 32,768.
A piece's extents never overlap, so the first that a look-up finds is the answer. Dead extents stay listed for as long as their object does, so the map alone tells how
much of each object is live.

A node fills and sends as many objects at once as fit into a quarter of its heap's size, from 4 to 16. An object counts only if it continues each of its pieces without a gap, and only in the epoch that named it.
