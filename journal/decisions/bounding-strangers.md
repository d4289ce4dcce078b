# Bounding strangers
<!-- index: Hostile tenants and strangers | one guard for four ports, and a TLS record that held an event loop for a quarter of a second -->

Each port had limits of its own, and each had a hole. Silent connections from 70 addresses took every place for logging in.
Unfinished handshakes on the peer port and pipelined `Expect:` requests on the HTTP port each ended a node. TLS key updates
were no requests, so no limit saw them. All four ports now listen through `GuardedPort`.

## Who gives way

Refusing newcomers lets strangers keep everybody out. Always displacing the oldest can make a crowd of slow, honest clients
displace each other for ever. Grace periods would need to know how slow honest clients are. These were argued, not tried. We
took half of the places from each of the first two rules, and share the second half by address and by how that address's
earlier connections ended.

## Key updates

The plan was to count records that decrypt to nothing. Reading the JDK showed that this isn't enough: it obeys every key
update in a record, in one call. One record with 3,000 of them took the old code 133 to 355 ms. The only thing that the JDK
does meanwhile that we can see is to look up a key derivation function, so `KeyDerivationLimit` is a security provider that
counts those look-ups. It depends on the JDK's habits, and `StrangersTest` would notice if they changed.

## Measurements

Three secure nodes on a shared 32-core machine, with a load average of 20 to 85. One client wrote 100 messages a second, and
another logged in again and again, alternately from a known and a new address. Each flood ran once, for 7 s, and replaced
its connections without a pause. Times are p99s in ms; where few logins finished, that is the worst one.

| flood | before: writes, logins | after: writes, logins |
|---|---|---|
| none | | 6, 23 |
| 5,000 silent, from 70 addresses | 12, only one finished | 8, 170 |
| 32 asking for key updates | 105, only one finished | 6, 13 |
| 32 sending packed key updates | 620, 21 | 9, 13 |
| 32 pipelining ApiVersions | 39, 90 | 7, 9 |
| 500 guessing passwords | | 6, 9 |
| 3,000 unfinished hellos on the peer port | | 50, 20 |
| 3,000 silent after a hello | | 7, 338; under more load 23, 720 |
| 8,000 silent, from 5,000 addresses | | 13, 1,086 |
| 8,000 silent after a hello, from 5,000 addresses | | 12, 3,771 |

The last two miss the aim of a second for logging in. Those floods had more connections than the places and the kernel's
backlog of 4,096 together, so we believe that honest clients' first packets were dropped and sent again. A longer backlog
was not tried.

30,000 clients from one address, 10,000 to a node, all began at once and left after logging in. All got in within 24 s, in
69,000 attempts.

## Wrong guesses

The port took 30,000 silent connections a second, but only 6,000 with a hello. We guessed that making the TLS engine on the
accepting loop was the cause, and moved it to the workers. Then we also accepted 256 connections in a turn instead of 16.
Neither changed the rate (5,800 and 5,900 a second, against 6,500), so both were taken out. The worst login of a handful was
1.8 and 1.1 s with them, which is too few to judge by. The cause is not known.

## The rules in 0.4.0

| port | before it knows the caller, besides [the limits on strangers](../../docs/internals/isolation.md#unauthenticated-connections) | afterwards |
|---|---|---|
| clients | eight requests of 1 KiB; only ApiVersions and SASL | a frame limit for each API, the limits and shares above, at most 128 MiB of decompression for a batch, and deadlines for silence and for unread replies |
| nodes | a greeting of 1 KiB | checksummed frames; every length is checked against what has come |
| controllers | a frame's header | 10 s of silence; one request at a time; bodies are allocated as they arrive |
| HTTP | one request, with a body of 64 KiB; whatever follows it is dropped | 60 s in all; of 256 connections, the oldest gives way |

`RequestCostTest` generates crowded lists for every API, served or not, crowded subscriptions and assignments, and fetches of old pieces.
It bounds the CPU time and the memory that each takes.

`bin/fuzz` runs Jazzer on the client protocol, the peer protocol and the disk formats. `bin/test` replays its findings.

### Strangers

A connection is a stranger's until it has logged in or shown a node's certificate. All four ports bound strangers in the same way.

- **Time and size.** A stranger has 10 s. Its TLS hello may take 16 KiB, and all that it sends 64 KiB (96 KiB over HTTP), in
  at most 512 pieces.
- **Places.** The client port holds up to 2,048 connections that have yet to send a hello, and as many that are logging in.
  Each other port holds a quarter of that. There are fewer where the heap is under 512 MiB or the limit on open files is under
  32,768, so that strangers hold under a quarter of that limit, if it is 2,048 or more. Half the places are first come, first
  served. In the other half a newcomer displaces the oldest connection of the address that holds most.
- **Borrowed places.** On the client port, a hello of up to 4 KiB that waits for its turn can't be displaced. Up to 16,384 may wait so: one for each
  128 KiB of heap, on at most half of the open files that clients leave unused.
- **Fair shares.** Addresses that have logged in on that port before, new addresses, and addresses that have only failed
  each get an equal share of the places and of the threads that do handshakes. Within a share, addresses take turns. A hello from an
  address that has only failed waits for its turn before any TLS work is done for it, and in a crowd so does a new address's.
  The latest new address goes first, and while any waits, those that have only failed take an eighth of their turns.
- **Threads.** Each port accepts connections and does their handshakes on threads of its own. With BoringSSL the accepting thread does
  the arithmetic, in the same turns. A stranger never reaches the engine through the peer port,
  and all health checks together ask the engine at most 50 times a second.

TLS itself is bounded after a login too. Renegotiation is refused. A connection is closed if it sends more than 16 records
without data at once, such as key updates, or more than one every 10 s after that. It is also closed if its records go on
averaging under 7 bytes. A tenant's records of under 100 bytes count against its `requests` quota. While they take much of
an event loop's time, that tenant's connections take turns at being read.

Two things remain. Clients that share an address with a stranger share its turns and places, so run nodes where they see
clients' own addresses. And the kernel's queue of connections that wait to be accepted is not fair. A flood with more connections
than there are places keeps the rest in that queue, and honest clients wait behind them. One from a new address may also lose its place,
and have to try again. The queue holds 16,384, on up to four sockets if `net.core.somaxconn` is lower. [The journal](bounding-strangers.md) has measurements.
