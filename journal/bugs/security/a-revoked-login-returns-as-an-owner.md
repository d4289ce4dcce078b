# A revoked login returned as an owner
<!-- index: Security and isolation | rotate took a restricted login that no ACL named for a new one -->

Found by an independent test of tenants.

**How it showed.** A restricted login had its rights through `User:*`. After `tenant revoke` and `tenant rotate` it was an owner, and deleted a topic that an ACL denied it.

**Cause.** Nothing remembered a removed login's role. Only an ACL with its name told, and no such ACL was read as "never restricted".

**Fix.** From cluster version 2, a tenant's row keeps the names of its last 32 removed restricted logins, also across lost metadata. Where that memory is missing or full, and an ACL is for `User:*`,
`rotate` refuses an unknown label. The tenant's own name can always be added, as an owner.

**Rejected.** Making every new label restricted beside such an ACL: the documented rotation would then lock the tenant's clients out. Always refusing: it breaks the same rotation.

**Tests.** `TenantEditorTest.aRevokedRestrictedLogin…` and `.aLoginWhoseRoleIsNotRemembered…`.

**Cost.** A new field, empty for most tenants.

## Logins from before the finalisation

Such a login left no trace, so after the finalisation it counted as new, and returned as an owner. `rotate` of that name, and the documented `rotate` of a fresh label, are the same request on the same state. No rule can refuse only the first.

A tenant's row now says whether it has remembered since the tenant was created. If not, and an ACL is for `User:*`, an unknown label stays refused until the operator adds `--new`.
Marking the old rows at the finalisation was rejected: it is a commit of 30,000 rows, and misses those of an older backup.

**Test.** `TenantEditorTest.aLoginThatWasRevokedBeforeTheFinalisation…`.

**Cost.** Scripts that rotate such tenants to new labels need `--new`. A login that had no rights at all, since no ACL covered it, still counts as new, as 0.2.0's manual says.
