# Several nodes on a machine
<!-- index: Commands and deployment | what already kept a machine's nodes apart, three places that didn't, and the loss of a whole machine -->

**Problem.** One engine orders all of a node's writes, so a large machine is best used by several nodes. They fail together. Replicas were already placed by `--host`, but the rest had never been checked.

| what | before | now |
|---|---|---|
| New, rebuilt and balanced replicas | On different hosts | The same |
| Controllers | Spread over racks only. Founders 1, 2 and 3 on one machine stayed there | Over racks, and then hosts. `quire health` warns of a host that has most |
| The door's two stand-ins for a node | Without racks, the next two ids, which were usually on its machine | On two other hosts. Its three watchers also begin on different ones |
| Loops for clients | Four nodes, each confined to four cores, saw four nodes and four cores, and used one loop | The launcher's share of cores decides, and `LoopChooser` is gone |
| systemd | One unit, with fixed ports | `quire@.service`, which refuses to start without its own disk |

## Options

- **Hosts before racks for controllers,** as for replicas. With three hosts in one rack and one in each of two others, that gives a rack three of five. Racks first gives no rack or host more than two.
- **A setting that names the machine,** for pods, which each have their own host name. It would be a new stored field, and a machine lies in one zone, which `rack` already names. It wasn't built.
- **Never rebuilding on a machine that has a copy.** With three machines and one lost, journals would stay at two copies, and stop at the next failure of a node or a disk. So they are rebuilt, as with racks, and spread again later.
  The cost is that both copies behind an acknowledgement can meanwhile be on one machine, on different disks.

## The test

`MACHINE_LOST` freezes both nodes of the active controller's machine, among six on three, under the recorder's load. Once writes have resumed, it brings them back with empty disks. Two of the three founders begin on one machine.
On four cores, which it keeps full, three runs passed in 31 s each, with longest stalls of 3.1, 3.2 and 3.2 s of the 10 allowed. With `controller.replace.seconds=0` the controllers stay put, and it fails.
The nodes share one kernel, and differ only in their loopback addresses. No real machine was lost.

## Memory in 0.4.0

A node's buffers off the heap:

| off the heap | at most |
|---|---|
| The log's newest bytes | An eighth of the heap, between 16 MiB and 1 GiB. It is always full |
| The bucket's objects | A quarter of the heap, and usually a tenth |
| Clients' requests and replies | About a fifth of the heap |
| Large batches on their way into the log | A 24th of the heap for clients'. For other nodes', a 64th for the engine and for each loop of hot links. Any more wait on the heap |
| Buffers kept for large messages between nodes | 40 MiB for the engine and for each loop of hot links |
| Messages for a node that isn't reading them | About 64 MiB for each link to it |
