# A connection between two loops outlived a test's node
<!-- index: Testing and measuring | a fixture stopped its loops, and missed the connection that neither held -->

**Symptom.** Once, `PeerLinksTest` waited in vain for a stopped peer's link to break.

**Cause,** by reading; it wasn't repeated. The fixture stopped a peer by ending its loops, which close what is registered with them. A hot connection is for a moment registered with none, on its way from the engine's loop to its own.
The test stops the peer right after the first greeting, which is when that happens. A real node first closes all its connections, wherever they are.

**Fix.** The fixture does that too. Its assertions are unchanged.
