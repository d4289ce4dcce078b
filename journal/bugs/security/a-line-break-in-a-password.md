# A line break in a password made the console log in as another tenant
<!-- index: Security and isolation | with a list of the places where users' text enters another language -->

**Found by** an independent test of tenants' isolation. A tenant set its password to `x⏎ username=globex.app password=… ; //`, and its console's requests logged in as that login, from a node's address.

**Cause.** The console makes Kafka clients, whose login is JAAS text. `ClientLogin` escaped quotes and backslashes, but JAAS also ends a quoted string at a line break. An operator can't set such a password. A tenant can, since SCRAM never shows it to the node.

**Fix.** Line breaks are escaped too. A callback handler would keep the console's passwords out of JAAS, but the files for Java's clients need the escaping anyway, so one mechanism serves both.
What makes that safe is the test, which reads 2,000 awkward names and passwords back through Kafka's own parser.

**Cost.** None. **Tests.** `ClientLoginTest` and `SettingsTextTest`.

## Where users' text enters another language or file

All by reading, except where a test is named.

| language | whose text | what keeps it text |
|---|---|---|
| JAAS | A login's name and password | `ClientLogin`; **fixed** |
| Java's properties | Passwords, and the path of `ca.pem` | `SettingsText`; **fixed**. Two of three writers escaped nothing, and the third no line break |
| librdkafka's settings | The same | It has no escapes, so a line break is **now refused** |
| HAProxy's configuration | Nodes' hosts | A node starts only with a host that Kafka's pattern takes, which has no space, `#` or line break. Racks and tenants' names don't appear |
| `sh` | `--exec`'s messages | The value is a file on standard input, and the topic a variable |
| Other commands: HAProxy, keytool, local nodes | Paths | Lists of arguments, with no shell |
| HTML | Names, keys, values and headers | Text nodes only; nothing assigns `innerHTML`. `TenantConsoleTest` |
| The Connect page's snippets | A login's name | Names are letters, digits, `_`, `-` and a dot. The password is a placeholder |
| JSON | Everything | Jackson. Half of a surrogate pair in the console's send was stored as `?`, and is **now refused** |
| SQS's XML | Bodies, attributes and names | `QueryForm`; `SqsFuzzTest` |
| Prometheus's text | Names of groups and topics | The client library's writer |
| CSV | Tenants' names | `Rows.csvText` quotes, and marks what a spreadsheet would evaluate |
| Logs and the audit log | Names, client ids, errors | `SafeLogMessage`; `HostileNamesTest` |
| The bucket's keys, and files' names | None | They are made of numbers, and of the operator's prefix |
