# Links outlived their authority
<!-- index: Security and isolation | a node with a stolen key stayed in the cluster after a change of authority -->

Found by a review of the documents.

**How it showed.** A node stayed a member after its authority had been removed from every other node's `ca.pem`, until they restarted.

**Cause.** Certificates were checked only in handshakes.

**Fix.** After each reading of the folder, `TrustedLinks` closes the peer and quorum links, dialled or accepted, whose certificates no authority signs any more. Renewed nodes dial each other again.

**Test.** `NodeCertificatesTest.removingAnAuthority…`.

**Expiry closes no link,** on purpose. Certificates that were issued together expire together, which would stop the cluster, and an expired node needs its links to hand its journals over.

**Nodes that share a host, or a wildcard, can still pass for each other.** Their certificates name only the host, and the manual lets them share one key, so nothing tells them apart. Pinning a node's first certificate would refuse its renewal.
Demanding the id in the certificate would refuse every existing cluster's, and gain little while an admitted node is trusted completely. `PeerIdentitiesTest` is expected to fail.
