# Keeping tenants apart on every API
<!-- index: Clients, groups and tenants | keeping tenants apart on every API -->

**Problem.** A tenant must not reach, or even detect, another's topics and groups, through about thirty APIs, in every
version, and through APIs not yet written.

**Options.** Only the third was built, so there are no figures to compare.

1. Check inside each handler. A forgotten check is then an open door.
2. One gate in front of all handlers. It can refuse a name without looking anything up, but not an id: a refusal would
   show that the id exists, unless it matched an unknown id's answer in content and in its wait for the controller.
3. Both. Names go through one table (`Rules`), and the server won't start with an API that has no row. Ids go through
   the caller's view of the catalog, in which other tenants' topics are missing, so they take the very path that an
   unknown id takes. Produce, Fetch and Metadata use only the view, and so parse nothing twice.

**What a check of the request's own fields would have missed.**

- A consumer's pattern is matched by the group coordinator, against every topic. It has a hook for an authoriser, which
  we now fill. With the hook taken out again, `.*` was assigned another tenant's topic and `IsolationTest` failed.
- The classic protocol's subscriptions and assignments are opaque bytes, until the coordinator converts the group to the
  newer protocol and looks their topics up. So the rules read them too.
- The groups' own topic has no dot in its name, which would have given it to the tenant `default`.
- Producers' state is kept by partition, so a guessed id touches nothing. But a journal is lenient to unknown producers
  below the highest id that it has forgotten, and a tenant could raise that for its neighbours with an invented id. Ids
  that were never issued are refused.

**A hole in the first version**, found by reading it again. Handshakes ran on their own threads behind an unbounded
queue, and while one waited there Netty went on reading its socket and keeping the bytes. Either would have let a stranger
fill the memory. The queues are now bounded, and `TlsHandler` stops reading after 32 KiB until the handshake is done.

## The parts in 0.4.0

With `auth=scram`, every port speaks TLS. Nodes know each other by their certificates. A client is a `SaslSession`, allowed
only to log in, until it has done so; then each request passes the access rule in its API's `ApiSpec`, which keeps a tenant
to its own names. A login's [short names](../../docs/use/names.md) are made full before that, and short again in the reply (`kafka.names`). Logins and quotas are rows in the catalog, and each node holds a tenant's `Account` to [its share of the quotas](../../docs/use/quotas.md#how-the-nodes-share-a-quota).
[Bills](../../docs/operate/billing.md) live in the journals (`feature.usage.UsageLedger`). Every replica adds each committed batch to its piece's payer, and each node appends the reads and requests that it has counted.
A tenant is known by a random id (`TenantId`), which its connections carry and its groups' records are stamped with, so a
later tenant of the same name inherits nothing.
Before a request is parsed, `kafka.screen.Screen` counts its items from the protocol's schemas and refuses repeats. Its memory,
its time on the event loop and its long tasks then come out of the tenant's `Share` (`kafka.net.share`).
[security.md](../../docs/operate/security.md) has the details.

Before a leader appends a new batch, `SpaceAdmission` checks that its tenant isn't suspended, that the disks have room for that
tenant, and that it is within its limit on stored bytes for the whole cluster. The node counts those bytes itself, asking other
journals' leaders, and only for a tenant that is writing. Each count gives it an `Allowance`, which other nodes' counts see, and a write beyond that waits for the next. A refusal for a suspension or a quota is final, so it waits until a controller has confirmed
the catalog and the followers their leader.

Each tenant's admin calls leave a node in order, one bounded request at a time (`AdminCallQueue`). The controller fills a commit from
the starts of those requests, taking first the tenants that have had least (`AdminQueue`), and the node sends the rest again. A
commit that moves leaders carries none of them. A topic's deletion, and a revocation of a tenant, a login or a right, is confirmed only once the journals' leaders have it (`AccessWithdrawals`).
