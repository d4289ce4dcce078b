# A node never got a catalog that kept changing
<!-- index: The controller | each part came from a newer image; parts now double while the catalog changes -->

**Found by** an independent test of the core, in [the fix for full heaps](settings-filled-every-heap.md). 0.4.0 didn't have it.

**How it showed.** With 150,000 topics, and one client that altered topics 700 times a second, a restarted node never registered. It fetched 1 GB of metadata a minute, in three runs of three.

**Cause.** That fix cut the catalog's parts from 224 MiB to 4 MiB. A node starts only from a part that completes the voter's latest image, and more than 4 MiB of shelves changed in each round.

**Fix.** `CatalogParts` doubles a node's parts whenever the catalog has changed since its last. A catalog at rest still comes in parts of 4 MiB.
Keeping one image for a node until its last part wasn't chosen: a node may take each part from another voter.

**Cost.** A voter may again hold a whole encoded catalog for a starting node, while it changes quickly.

**Test.** `CatalogPartsTest`.
