# Topics with settings filled every node's heap
<!-- index: The controller | the limit counted topics, and a catalog that was too full couldn't start -->

**Found by** an independent test of limits. With heaps of 256 MiB, all three nodes ran out at about 155,000 topics with eight everyday settings, before the first refusal, and again at each restart.
By reading, groups' settings, logins and ACLs were under no limit of the heap at all.

**Cause.** Every topic counted 1,536 bytes. The guess was that each kept its own strings, but those were shared already. A histogram at the crash showed 110 to 130 MB of byte arrays: the *encoded* catalog, which does repeat every name, was on the heap two to five times.

**Fix.** `CatalogRoom` admits each change by its `CatalogWeight`: topics, growth, settings of topics and groups, logins and ACLs. A plain topic weighs what it did. Whatever adds no weight is let through, and so are new passwords, quotas and suspensions.

A cluster that 0.4.0 had filled needed more than that. Each row is one restart of its 155,000 to 158,000 topics, with 256 MiB:

| with | nodes that ran out |
|---|--:|
| One map for equal settings, and snapshots written into an array of the right size | 3 |
| Also one `CleanupPolicy` for equal ones (20 MB), and the controller's encoded shelves held softly (50 MB) | 1, the active controller |
| Also the catalog sent in parts of 4 MiB | 0. Each then held 151 MB, and topics could be deleted |

**What the weights are worth.** That topic weighs 3,650 bytes. It takes about 850 at rest, and 1,550 while a snapshot is written. A plain one weighs 1,536, and takes about 1,050 then. The other kinds' weights are calculated, not measured.

**Left.** A restore isn't admitted by weight, since a backup must open in heaps like those that made it.

**Cost.** A snapshot is encoded twice, once to measure it. A cluster takes fewer topics with settings: 290,000 with those eight for each GiB, where it claimed 700,000.

**Test.** `HeapLimitsTest`.
