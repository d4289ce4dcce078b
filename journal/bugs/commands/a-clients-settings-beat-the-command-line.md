# A client's settings beat the command line, and the console cut a message
<!-- index: Commands and deployment | a look at a topic committed for the application whose file it used -->

**Found by** independent tests that followed the documents. With an application's own file, `quire consume --group acme.debug` committed for the file's `group.id`, which then skipped its messages. `auto.offset.reset`, `max.poll.records` and timeouts changed other commands' meaning too.

**Cause.** The file was laid over the command's own settings.

**Fix.** `ClientConfigFile.connection` gives only what reaches the cluster and logs in, also to `quire bench`. Putting the command's settings last would have left those that it doesn't set, such as `group.id` without `--group`, `acks=0` and `transactional.id`.
A command names what it leaves out, since somebody may have relied on `isolation.level`.

**The console** stored the first 10,000 characters of a longer message, and said "Stored": a browser cuts what is pasted into a field with `maxLength`. No field has one now. Too large a message, name or search is refused with its limit.

**Cost.** A script that tuned a command through the file must use `-X`.

**Tests.** `ClientConfigTest.anApplicationsFileGivesOnlyItsConnection`, and `NewTenantTest`.
