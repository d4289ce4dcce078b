# A catalog too large to send
<!-- index: The controller | a new node gathers it in parts -->

**Found by** arithmetic, in a reading of what the journal admitted. A cluster may have 1,500,000 topics, and 900,000 with the longest names exceed the 256 MiB of one message. A node with an empty disk could then never start.
A restore would also have passed over the catalog's backups of that size, as if Quire hadn't made them.

**Cause.** The catalog went in one message, and backups shared the limit of objects with messages.

**Fix.** A controller sends as many shelves as fit. The node keeps them and asks again, with digests that now match those. No format changes, and a catalog that fits is sent as before.
A running node that is too far behind for single changes is told to start again. A backup may have 1 GiB.

Raising the limit on messages was rejected, since both ends hold a whole frame outside the heap. Refusing topics would have lowered a documented limit.

**Not tried.** No real cluster was run with such a catalog. `CatalogCacheTest` and `LargeStartTest` were run once with parts of 4 KiB.

**Test.** `CatalogImageTest.aCatalogThatIsTooLargeForOneMessage…`.
