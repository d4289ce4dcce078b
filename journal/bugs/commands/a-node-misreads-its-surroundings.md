# A node misreads its credentials, its variables and its CPU limit
<!-- index: Commands and deployment | late keys are awaited, and the launcher reads flags by name -->

**Found by** an independent test of what the code assumes of AWS's tools, systemd and containers.

| showed as | cause | fix |
|---|---|---|
| A node whose secrets came late at boot stayed down | A missing file exited with 2, which the unit takes for a wrong setting | A node starts without `bucket.credentials`, and reports it like a wrong login. A missing or empty `bucket.key` exits with 1 |
| Names in capitals and indented lines were refused, and quotes joined a key | The SDK's parser is stricter than AWS's command line, and checks no value | `AwsProfiles`, with the settings file's checks |
| `QUIRE_CORES=1.5` printed shell errors | It was compared as an integer | Fractions and millicores are rounded up, and other text is refused |
| A line break after `-XX:+UseZGC` stopped the JVM, and a path with `RAM` in it lifted the heap's limit | Patterns were matched anywhere in the variable | They match the start of a flag's name |
| A small container got a large machine's flags | `nproc` ignores quotas, and obeys `OMP_NUM_THREADS` | `count-cores` reads the cgroups of both versions |
| A node with a new address took 30 s to be found | Only the Kubernetes example shortened the JVM's cache | `AddressCache` does so in every process |

| option | why not |
|---|---|
| Exit with 1 while there are no credentials | The node's partitions would be down for want of a bucket, which they don't need |
| Start without `bucket.key` too | The catalog's backups would lack their logins meanwhile |
| Ask a JVM how many cores it has | It is a second JVM at every start |

**Tests.** `CredentialsFileTest` and `LauncherTest`, whose cgroups are plain files. No real container or systemd was tried.
