# A stalled connection between nodes was never replaced
<!-- index: Replication and health | the kernel saw nothing wrong, so only the peer's process can vouch for a connection -->

**Found by** an independent run on thirty machines, where it happened by itself, and then shown with a proxy that acknowledges bytes and drops them.
Twelve journals kept two copies for 200 s, `safe-to-stop` refused both nodes, and neither logged anything. On the control and bulk lanes the cluster even stayed HEALTHY.

**Cause.** `Link` dialled only once the kernel had closed its channel. `TCP_USER_TIMEOUT` needs unacknowledged bytes, and a proxy leaves none.

**Fix.** `Pulses`: each end sends a small message on each greeted connection every second, and closes one on which it has read nothing for five. It logs that.

| rejected | why |
|---|---|
| An echo that the sender waits for, on the same connection | The answer queues behind the other direction's backlog, up to 32 MiB on a paced lane, so a slow link would look stalled |
| Receipts on the control lane | They need a name for each connection and a new kind, and a stalled control lane would close all the others |
| Watching the kernel's backlog | A proxy leaves none |
| A flag in the greeting | A new field must wait for the cluster version. The pulse is an `Echo` that answers nothing, which 0.4.0 ignores, and silence counts only after a first pulse. So two upgraded nodes are covered at once |

An independent test of this fix found a hole: silence counted only after a pulse *on that connection*, so a replacement that stalled just after its greeting stayed for good. It now counts once the peer's process has sent a pulse on any.

**Cost.** Up to ten small packets a second to each other node. A node that is frozen for over 5 s now finds its connections closed, and dials again. The keep-alive probes' own interval is gone, since a pulse finds a vanished peer sooner.

**Test.** `StalledConnectionTest`, for each lane and both directions.
