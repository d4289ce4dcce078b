# A revoked login returned as an owner
<!-- index: Security and isolation | rotate took a restricted login that no ACL named for a new one -->

Found by an independent test of tenants.

**How it showed.** A restricted login had its rights through `User:*`. After `tenant revoke` and `tenant rotate` it was an owner, and deleted a topic that an ACL denied it.

**Cause.** Nothing remembered a removed login's role. Only an ACL with its name told, and no such ACL was read as "never restricted".

**Fix.** From cluster version 2, a tenant's row keeps the names of its last 32 removed restricted logins, also across lost metadata. Where that memory is missing or full, and an ACL is for `User:*`,
`rotate` refuses an unknown label. The tenant's own name can always be added, as an owner.

**Rejected.** Making every new label restricted beside such an ACL: the documented rotation would then lock the tenant's clients out. Always refusing: it breaks the same rotation.

**Tests.** `TenantEditorTest.aRevokedRestrictedLogin…` and `.aLoginWhoseRoleIsNotRemembered…`.

**Cost.** A new field, empty for most tenants. A login that was removed before the upgrade was finalised left no trace, and counts as new afterwards.
