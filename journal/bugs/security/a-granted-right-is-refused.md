# A granted right was refused
<!-- index: Security and isolation | a node that hadn't heard of a new ACL gave an error that clients take as final -->

Found by an independent test of clients.

**How it showed.** Just after CreateAcls had succeeded, another node refused FindCoordinator or InitProducerId: 13 times in 300 grants, with no fault.

**Cause.** Metadata, Produce and Fetch ask a controller before they refuse. The other requests went by the node's own copy.

**Fix.** `AccessPolicy` waits for current metadata whenever a restricted login lacks something that a request needs, and hangs up if no controller answers. InitProducerId, ShareFetch and ShareAcknowledge check by
themselves, and give a retriable error unless they are sure.

**Test.** `StaleAclsTest`.

**Cost.** A refusal takes a shared round trip to the controller. With no controller, a request that is partly forbidden isn't served at all.

**Also.** A later independent test found that a listing of a group's offsets left out a topic that had just been granted, with no error. A restricted login's listing now asks a controller first: `StaleAclsTest.aListingOfOffsets…`.
