# Tenants help themselves, and operators see who is busy
<!-- index: Clients, groups and tenants -->

**Problem.** Tried as a new tenant would, the console could create nothing, send nothing and didn't say how to connect. A tenant couldn't scale on its own backlog.
An operator could find only writers, and couldn't tell whether quiet tenants were suffering.

## Who is busy

Nothing may visit an idle tenant, and on this machine one more cold object costs a request about 0.3% (200 ns of 58 µs). So each figure comes from something that is counted already.

| figure | taken from | added for each batch or request |
|---|---|---|
| Quiet and hot latency | One histogram for each kind of journal, in place of one for all | An array index |
| Readers, requests | The counts that bills take every 3 s, from the accounts that changed | Nothing |
| Time throttled | The union of the waits that an account's connections are given | Two comparisons, unless it must wait |
| Partitions | The rates that balancing keeps of those above 32 KiB a second, ranked when a status is asked for | Nothing |

In one CPU profile of a node at its true share (`benchmarks/service --with tls,tenants,groups --rate 50000`), these classes had 46 of 31,021 samples, or 0.15%. Most are the ranking of writers, which was there before. Nobody was throttled or asking for a status, and there was no timed comparison.

Not chosen:
- **Bytes by partition, and latency by tenant.** Each needs another look-up for every batch. So a partition is ranked by balancing's cost, which adds 1 KiB a batch, and a tenant isn't shown its own latency.
- **Adding up the throttle times in replies.** Ten connections that wait the same second would make ten seconds, and SQS's requests have no such field.
- **Looking at each debt every 3 s.** It would say only 0 or 100%.

## A tenant's metrics

One tenant's inventory has every node asked, which 10,000 scraping tenants can't afford. The whole cluster's visits every partition, which one scraping tenant shouldn't cause.
So a node makes five fresh ones a second, and beyond that shares one of the whole cluster for 20 s. A tenant that is newer than the shared one gets a fresh one, since it may have a deleted tenant's name.

## Queues

- **SQS's queues are listed over the Kafka port,** by a tagged field, and not over HTTP. A tenant behind a front door has only that port.
- **`queue create` starts the group,** and doesn't only set `earliest`. Otherwise an autoscaler at zero workers would see no queue.
- It first described a topic to learn whether it existed. A new tenant's overview then began with two red refusals. Now it asks the list of topics.
- **`--exec` renews at a third of the lock.** With locks of 3 s, on a machine with a load of 97, one of 16 jobs of 4 s lost its lock and ran again.

## The console's certificate

The HTTP port shows `public.pem` to a hello that names a host which only that has. Going by ALPN would also have caught browsers that use the node's own name, but so would it curl and Prometheus, which trust `ca.pem` today.

## Rough edges that testers found

| find | outcome |
|---|---|
| A search ignored case only from A to Z | It compares in upper case, in any alphabet. Lower case would miss a Greek word's last letter |
| A redrive that another fenced left refusals that looked like a consumer's | Its calls have their own client id, whose fencing isn't noted. The group's name would have done too, but a reply doesn't have it |
| `/api/queue` costs a node about 100 ms of CPU | It stays. Its Kafka client is what applies the caller's ACLs and quotas, and answering directly would need them all again. `/api/metrics` is for polling |
| The front door doesn't carry the HTTP port | It stays. The door frees Kafka's clients from a silent node, which a person at a browser does by reloading. The console's page says how to use an ordinary proxy |
| `--exec` ran its command with Quire's `CLASSPATH` and `JAVA_HOME` | The launcher gives that command the caller's own back |
| Without a UTF-8 locale, `--exec 'rm é.txt'` ran `rm ??.txt` | Every command refuses an argument that the JVM couldn't decode. Setting a locale in the launcher would have passed it on to the jobs |
| Without a writable temporary folder, each start of a worker used up a delivery | It tries the folder first, and heeds `TMPDIR` |
