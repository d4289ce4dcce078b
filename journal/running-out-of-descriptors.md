# Enough clients ended every node

**How it showed.** Under a limit of 1,024 open files, 1,100 idle clients on each of three nodes stopped two of them within seconds, and a producer's messages failed.

**Cause.** Only connections that had yet to log in were bounded by that limit. A store that can't open a file stops its node, and each checkpoint opens one.

**Fix.** The client port turns connections away once they would leave the node under 1,024 descriptors, besides those for the other ports' strangers (`ConnectionLimit`). Under
a very small limit, clients get a quarter.

**What held.** Nothing was lost, even when all three nodes' limits were lowered to nothing under a producer: they stopped, and had every acknowledged message at the next start. The store takes no failed
open for damage, at any call, running or starting. Its own descriptors stay bounded through rewriting, erasing and setting aside. The voters' files and the small ones were tried only in those runs. By reading, a voter that
can't open a file starts over and repairs nothing, and a small file that can't be written is left as it was.

**Tests.** `OpenFilesLimitTest`, `OutOfDescriptorsTest` and `OpenDescriptorsTest`.

**Cost.** Up to 4,096 fewer clients than the limit. A newcomer is refused whatever its tenant, so the limit must exceed the tenants' connections together.
