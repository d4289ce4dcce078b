# MirrorMaker could never change a topic's settings
<!-- index: Commands and deployment | deleting an unknown setting refused the whole change -->

**Found by** an independent test of clients and connectors.

**How it showed.** Retention was raised on Kafka 4.4. The change never reached Quire, which deleted the mirrored messages. Only MirrorMaker's log said why.

**Cause.** MirrorMaker deletes each setting that is at its default in the source. Quire looked up the name before the operation, and refused one that it didn't know.

**Fix.** Deleting a setting that Quire doesn't have succeeds, since it isn't set. Setting one is still refused. A misspelt name in a deletion now goes unremarked.

**Test.** `AdminTest.deletingASettingOfANewerKafka…`.
