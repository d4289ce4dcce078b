# The door didn't recover
<!-- index: Commands and deployment | it locked an address out, never repeated a failed reload, and left an HAProxy behind -->

Found by independent tests of the operator's tools, and of HAProxy's known traps.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart of the nodes, 400 producers at one address never got back in | Refused connections counted towards the rate, so their retries kept it above the limit | The rate is looked up first, and only what passes is counted | `FrontDoorLimitTest` |
| Two nodes joined while one's port was busy, and neither was ever served | The door took a reload that it had asked for as done | It asks the worker which configuration it has, and repeats the reload after 10 s. A node whose port can't be had is left out until it can | `DoorRecoveryTest` |
| After a kill of the door, a third of the connections went to a node's old address | The first HAProxy lived on, and the second shared its ports | The door locks its folder, ends the HAProxy in its pid file, and starts only on free ports | `DoorRecoveryTest` |
| After a change of the certificates' authority, the door never heard of another node | It read its trust store and login once | It reads them again after each failure | `DoorLoginTest` |

**Rejected.** Only repeating the reload. By HAProxy's manual, a new process that can't bind has the old one stop listening while it tries again, so each attempt would shut the whole door.

**Cost.** The clients of a left-over HAProxy reconnect when the door starts again.
