# Denials and audit lines that said nothing
<!-- index: Security and isolation | a star in a denial, a topic deleted by id, and refusals that left no line -->

Found by independent tests of tenants, and of other brokers' bug reports.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A denial of the topic `secret*` was stored, and denied nothing | Names in ACLs weren't held to a topic's characters | Those in denials are. Refusing such grants too broke a comparison with Kafka, and they are harmless. Groups and transactional ids may really have a `*`, so theirs aren't | `AclBindingsTest` |
| The audit log had only the id of a topic that was deleted by id | The line was made from the request | It is made from the reply, with one line for each outcome | `AuditTrailTest` |
| A misspelt `tenant revoke` or `tenant delete` left no line | They were refused before the step that records | Every operator's POST that fails is recorded, in one place | `AuditTrailTest` |

Denials that are stored already stay, and still match nothing. The fixes cost nothing.
