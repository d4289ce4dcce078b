# One admission for Kafka's protocol, SQS and HTTP
<!-- index: Hostile tenants and strangers | the three ways in share their memory, quotas and rules for stalls, and one test drives them all -->

**The problem.** Independent tests ended nodes in three ways, stopped other tenants in two, and got around quotas and logins in two more. All but one were through SQS or HTTP, and most had been fixed before for Kafka's connections.
SQS's `Exchange` had a copy of those connections' rules as they once were, and HTTP's answers had none.

## What is shared

| rule | its one owner | Kafka | SQS | HTTP |
|---|---|---|---|---|
| Unauthenticated until a secret is proved | `UnauthenticatedConnection` | yes | yes | yes |
| A request is charged until it is answered | `RequestMemory` | yes | yes | no: 32 at once, of 64 KiB |
| A reply is held against a share | `ReplyMemory` | yes | reserved before it is built | counted once built; large ones are built in turns |
| Too slow to send, or to read | `RequestPace`, `ReplyPace` | yes | yes | reading only; a request has 60 s |
| Quotas, charged on arrival | `ConnectionAllowance` | yes | yes | through its own Kafka clients |
| A late request waits for its hang-up | `LateBytes` | yes | yes | yes |

**Not shared: the order of the steps.** `Connection` and SQS's `Admission` each look at the debt, the replies and the memory in turn. One class for both was considered and not written.
Kafka's leaves bytes unread for as long as it likes, pipelines, and grants advances by the client's library. SQS's has one request, learns its action only from the body, and has to answer. They would share about ten lines, on the hot path.

## A body that comes before its proof

A signature covers the body, so up to 4 MiB is read from somebody who may know only a key's id.

| option | verdict |
|---|---|
| Read it at the tenant's cost | What was there. The id alone locks the tenant out |
| Refuse a first request over 64 KiB | Breaks every SDK's first large send |
| Trust `x-amz-content-sha256` at the head | Not every SDK sends it for SQS, so another way is needed anyhow |
| Wait for a pool of such bodies, by tenant or by address | Whoever fills that share still keeps the tenant's, or its neighbours', new connections from sending |
| **Wait for 4 s, then hash it without keeping it, and answer 503** | Chosen. The connection is proved either way, so an attack costs the tenant one retry |

## Wrong guesses

- **Refusing a request that has waited 8 s for memory,** as for a debt. It looked like the quick refusal that a limit should give. But 64 senders on a link of 32 Mbit/s wait longer than that in plain use. They now wait as Kafka's do, and 172 of a possible 195 messages got through.
- **Charging a long poll for all of its 3 KiB or so.** By arithmetic, 30,000 of them would fill the pool that writes use. So the usual size counts as part of a connection.
- **Giving back a receive's messages whenever its reply finds no room.** A tenant with many workers and large messages would do that constantly. They wait instead.
- **That a reply which isn't read stays in the node.** Over loopback the kernel takes about 2.5 MB. The test's listings held nothing, and passed on the old release. Its receives now have replies of 4.5 MB.

## The test

`AdmissionTest` takes Kafka's APIs from ApiVersions, and fills each from its schema, in three shapes. It takes SQS's actions from Amazon's SDK and tenants' URLs from the node's own list, and fails if one has no input.
Five inputs get 600 connections to themselves, and the other 210 or so share two crowds. Each crowd comes once from one tenant and once from 600, with heaps of 256 MiB and 1 GiB.
It found [one more bug](../bugs/security/a-crowds-questions-starved-metadata.md).

It is shallow for Kafka: generated requests are large, but most are refused item by item. Operators' URLs aren't in it. Its listings are too small to stay unread over loopback.

## What is counted, and what is held

One run, with 600 connections and a heap of 1 GiB, on a busy machine. The figures are the first node's growth in MiB, two seconds into the crowd: `quire_client_held_bytes`, and the heap after a full collection.
The two were read a second or so apart. `ADMISSION_ROUTES=PATTERN bin/test AdmissionTest` prints them.

| input | one tenant: counted | heap | 600 tenants: counted | heap |
|---|---|---|---|---|
| SendMessage of 10 KB | 21 | 21 | 21 | 25 |
| SendMessage of 1 MB, with one character beyond Latin-1 | 40 | 54 | 86 | 133 |
| ReceiveMessage with 200 names | 32 | 16 | 32 | 16 |
| ReceiveMessage's replies of 1 MB, in XML | 8 | 4 | 24 | 15 |
| Metadata of about 3 MB | 56 | 19 | 99 | 37 |
| OffsetFetch, the same | 42 | 19 | 92 | 40 |
| CreateTopics, the same | 48 | 20 | 90 | 41 |

SQS's requests are counted within a factor of two. Kafka's questions are counted at two to three times their heap, but their frames are in direct memory, which grew by 36 and 32 MiB for Metadata.
Produce and Fetch weren't measured. Nor were replies that wait in their sockets: those are in pooled direct memory, and are counted by their exact length.

## What is left

- A connection's own memory is charged to nobody: its TLS state, and up to a head and one read while it waits. Only the `connections` quota and the limit on open files bound it.
- Operators' HTTP answers are in no share.
- SQS's receives pay for their bytes when those arrive from the leader, so many at once can overshoot a low `bytes-out`.
