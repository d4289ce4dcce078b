# Floors go to a journal's replicas
<!-- index: The controller | Why nodes' copies of the metadata may differ in their floors, and how the catalog left the controller's thread -->

## Floors

Every journal that is being written has its floor raised every 2 s, in a change of 25 bytes, and every commit went to every node. With 15 journals
a node, 300 nodes make 4,500 × 25 × 300 / 2 = 17 MB/s from one controller.

| option | at 300 nodes | growth | what else |
|---|--:|---|---|
| As it was | 17 MB/s, calculated | square | |
| A bitmap of journals, and each rise as a short number | about 1.5 MB/s, calculated | square | A new format. All copies stay equal. |
| Raise them more seldom in a large cluster | any | | Widens the window in which restored disks lose writes. |
| **Each node gets those of its own replicas** | see [the results](../experiments/figures-of-earlier-releases.md#many-partitions-tenants-and-nodes) | linear | No new format. Copies of one version differ. |

Copies may differ because a floor only rises, and elections use the controllers' own state. I first took replicas for the only readers. That was wrong: a restore
reads floors in the backup of the catalog, to prove that an idle journal's old backup is complete, and a floor that lagged would prove too much.
So journal 0's replicas, whose leader makes that backup, get all floors, and a commit that gives journal 0 a new replica states them all again.

Nothing else that the controller sends or gets grows faster than the nodes. At 100 simulated nodes it sent 176 KB/s, of which commits were 113, and got 471 KB/s, of which answers to pings were 392.
Usage goes from node to journal, and never through the controller.

## The catalog

A starting node's first pull had a voter sort, encode and hash every topic and tenant if any had changed, on the controller's thread. Snapshots were encoded there too.
Rows are immutable, so that thread now only copies references, and another encodes them. Each shelf has a revision, and only shelves that have changed are encoded again.

- **Maps split by shelf** would spare even the pass that gathers a shelf's rows. I left it: the pass happens only when a node starts, and every look-up would pay for the split.
- **Streaming a snapshot to its file** isn't done. The quorum applies no commit while it encodes and writes one, though the controller goes on pinging. That happens once the log has grown by a snapshot's size.
  A node that is more than 4 MiB of commits behind still takes in a snapshot on its engine's thread.
- The catalog reaches an empty node in one message of at most 256 MiB, which is why there is now a limit on topics. Topics with long names and many settings could still pass it sooner.
