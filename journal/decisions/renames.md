# Old and new names
<!-- index: The shape of the code | the old and new names of classes and packages -->

**Problem.** A broker engineer couldn't guess what `Draft`, `Harvest`, `Nudge` or `Fuse` did, 34 class names were used
more than once, and `model`, `cli`, `quorum`, `http` and `node` each held 28 to 59 files in one package.

**Choice.** One mechanical commit, made with the compiler's own resolution of names, so that behaviour couldn't change.
Splitting the packages made 454 types and members public. Moving classes as each was next edited would have avoided
that, but every branch in flight would then have conflicted with every other. Earlier entries here use the old names.
A class's test has moved and been renamed with it. `ServingState.ADRIFT` is now `CONTROLLER_UNREACHABLE`.

## Renamed

| old | new |
|---|---|
| `bench.Progress` | `bench.BenchProgress` |
| `bench.load.Arrivals` | `bench.load.ArrivalSchedule` |
| `bench.load.Outbox` | `bench.load.SendQueue` |
| `bench.load.Partition` | `bench.load.LoadPartition` |
| `bench.load.Tally` | `bench.load.MessageTally` |
| `bench.load.Worker` | `bench.load.LoadWorker` |
| `bench.report.Report` | `bench.report.BenchReport` |
| `bench.wire.Batches` | `bench.wire.BatchBuilder` |
| `bench.wire.Caller` | `bench.wire.RequestSender` |
| `bench.wire.Connection` | `bench.wire.BrokerConnection` |
| `bench.wire.Identity` | `bench.wire.ClientIdentity` |
| `bench.wire.Network` | `bench.wire.ClientNetwork` |
| `broker.admission.Repeats` | `broker.write.DuplicateBatches` |
| `broker.replica.GivenUpReplicas` | `broker.recovery.QuarantinedReplicas` |
| `cli.Patience` | `cli.support.ClusterWait` |
| `cli.TenantCommand` | `cli.tenant.TenantCommands` |
| `cli.Waiting` | `cli.support.WaitOption` |
| `groups.coordinator.Library` | `groups.coordinator.EmbeddedGroupCoordinator` |
| `groups.coordinator.LibraryStorage` | `groups.coordinator.CoordinatorStorage` |
| `groups.coordinator.Removals` | `groups.coordinator.OffsetRemovals` |
| `groups.coordinator.Worker` | `groups.coordinator.CoordinatorWorker` |
| `groups.scheduling.Lane` | `groups.scheduling.TenantTaskQueue` |
| `http.Access` | `http.client.HttpAccess` |
| `http.Doorkeeper` | `http.HttpAuthenticator` |
| `http.Exchange` | `http.HttpConnection` |
| `http.Links` | `http.health.NodeReachability` |
| `http.NodeReport` | `http.report.NodeStatusReport` |
| `http.Orders` | `http.admin.OperatorCommands` |
| `http.Routes` | `http.HttpRoutes` |
| `http.Survey` | `http.health.ClusterSurvey` |
| `kafka.Progress` | `kafka.ThreadProgress` |
| `kafka.admin.Commands` | `kafka.api.admin.ControllerCommands` |
| `kafka.admin.Repeats` | `kafka.api.admin.DuplicateNames` |
| `kafka.admin.Setting` | `kafka.api.admin.KafkaSetting` |
| `kafka.auth.Conversation` | `kafka.auth.SaslExchange` |
| `kafka.auth.Guest` | `kafka.auth.SaslSession` |
| `kafka.auth.Lobby` | `kafka.auth.SaslGate` |
| `kafka.auth.Needs` | `kafka.auth.RequiredAccess` |
| `kafka.auth.Policy` | `kafka.auth.AccessPolicy` |
| `kafka.auth.Rules` | `kafka.auth.AccessRules` |
| `kafka.auth.ScramConversation` | `kafka.auth.ScramExchange` |
| `kafka.cluster.Arrivals` | `kafka.cluster.PendingLeaderships` |
| `kafka.cluster.Directory` | `kafka.cluster.PartitionLocator` |
| `kafka.cluster.Omissions` | `kafka.cluster.UnadvertisedBrokers` |
| `kafka.fetch.Cursor` | `kafka.api.fetch.FetchCursor` |
| `kafka.fetch.Draft` | `kafka.api.fetch.FetchResponseBuilder` |
| `kafka.fetch.Harvest` | `kafka.api.fetch.FetchRecordCollector` |
| `kafka.fetch.Poll` | `kafka.api.fetch.DelayedFetch` |
| `kafka.fetch.Portion` | `kafka.api.fetch.FetchPartitionResult` |
| `kafka.fetch.Session` | `kafka.api.fetch.FetchSession` |
| `kafka.fetch.Watches` | `kafka.api.fetch.PartitionWatches` |
| `kafka.net.Alarms` | `kafka.net.LongPollTimers` |
| `kafka.net.Demand` | `kafka.net.RequestCost` |
| `kafka.net.Dismissals` | `kafka.net.DisconnectThrottle` |
| `kafka.net.Exchange` | `kafka.net.InFlightRequest` |
| `kafka.net.Inbox` | `kafka.net.RequestBuffer` |
| `kafka.net.Intake` | `kafka.net.RequestReader` |
| `kafka.net.Lane` | `kafka.net.ApiChannel` |
| `kafka.net.Nudge` | `kafka.net.StaleMetadataDisconnector` |
| `kafka.net.Outbox` | `kafka.net.ResponseQueue` |
| `kafka.net.Route` | `kafka.net.ApiRoute` |
| `kafka.net.Routes` | `kafka.net.ApiRoutes` |
| `kafka.net.Visitor` | `kafka.net.ClientSession` |
| `kafka.produce.Write` | `kafka.api.produce.PartitionWrite` |
| `kafka.warmup.Visit` | `kafka.warmup.WarmUpClient` |
| `kafka.warmup.Wire` | `kafka.warmup.WarmUpConnection` |
| `model.Absentee` | `model.metadata.AbsentReplica` |
| `model.Batches` | `model.entry.BatchBytes` |
| `model.Bookmark` | `model.metadata.MetadataPosition` |
| `model.Floor` | `model.metadata.CommitFloor` |
| `model.ForgottenStretch` | `model.entry.ProducerArchiveRange` |
| `model.Messages` | `model.entry.RecordFingerprint` |
| `model.Presence` | `model.RequestCancellation` |
| `model.Routes` | `model.metadata.RouteTable` |
| `node.BookmarkFile` | `node.disk.MetadataPositionFile` |
| `node.Chore` | `node.PeriodicTask` |
| `node.DiskTrial` | `node.disk.DiskProbe` |
| `node.Fuse` | `node.FatalErrorHandler` |
| `node.OmissionFiles` | `node.disk.UnadvertisedBrokerFiles` |
| `node.StallWatch` | `node.ThreadStallDetector` |
| `node.WarmUpCue` | `node.WarmUpTrigger` |
| `pacing.SocketPresence` | `pacing.SocketCancellation` |
| `partition.Archives` | `partition.ProducerArchives` |
| `partition.ForgottenStretches` | `partition.ProducerArchiveRanges` |
| `peer.Echoes` | `peer.LinkProbes` |
| `peer.Inbox` | `peer.PeerReader` |
| `protocol.Messages` | `protocol.MessageCodec` |
| `quorum.Callers` | `quorum.gate.KnownClusterMembers` |
| `quorum.Connection` | `quorum.transport.QuorumConnection` |
| `quorum.Doorbell` | `quorum.WakeUpSignal` |
| `quorum.Frame` | `quorum.transport.QuorumFrame` |
| `quorum.Gatekeeper` | `quorum.gate.VoteGateDriver` |
| `quorum.Identity` | `quorum.disk.VoterIdentity` |
| `quorum.Inbound` | `quorum.transport.InboundRpc` |
| `quorum.Links` | `quorum.transport.VoterLinks` |
| `quorum.Outbound` | `quorum.transport.OutboundRpc` |
| `quorum.Report` | `quorum.gate.VoterReport` |
| `quorum.Stamps` | `quorum.gate.ReplyStamps` |
| `quorum.Succession` | `quorum.gate.CandidateChooser` |
| `quorum.Survey` | `quorum.gate.VoterSurvey` |
| `quorum.Surveyor` | `quorum.gate.VoterPoller` |
| `quorum.Trouble` | `quorum.FailureListener` |
| `replication.Membership` | `replication.InSyncSetManager` |
| `replication.Progress` | `replication.ReplicaProgress` |
| `replication.Surroundings` | `replication.ReplicationContext` |
| `security.admission.Call` | `security.admission.RemoteEndpoint` |
| `security.admission.Handover` | `security.admission.ConnectionHandover` |
| `security.admission.Places` | `security.admission.ConnectionSlots` |
| `security.admission.Reputations` | `security.admission.AddressReputations` |
| `security.admission.Stranger` | `security.admission.UnauthenticatedConnection` |
| `storage.logstore.GivenUpFiles` | `storage.logstore.QuarantineFiles` |
| `storage.logstore.StallWatch` | `storage.logstore.DiskStallDetector` |
| `storage.logstore.Withholding` | `storage.logstore.DeferredRecovery` |
| `system.checker.Floor` | `system.checker.AcknowledgedFloor` |
| `system.checker.Report` | `system.checker.CheckReport` |
| `system.faults.Network` | `system.faults.TestNetwork` |
| `system.neighbours.Outcome` | `system.neighbours.AttackOutcome` |
| `system.neighbours.quiet.Messages` | `system.neighbours.quiet.QuietMessages` |
| `system.recorder.Payloads` | `system.recorder.RecordedPayloads` |
| `system.recorder.Session` | `system.recorder.RecordingSession` |
| `system.recorder.Workload` | `system.recorder.RecordedWorkload` |

## Only moved

| from | to | classes |
|---|---|---|
| `broker.admission` | `broker.write` | AdaptiveTenantLimit, ArchiveReader, ArchiveSearch, HotWindowSize, InFlightWindow, InFlightWrites, LogSearch, LogSearches, OutOfSequenceWrites, ProducedBatch, QuietWindowSize, Search, SpaceAdmission, WindowSize, WritePath, WritePathFactory |
| `broker.move` | `feature.moves` | HandoffSource, JournalMoves, MoveRequests, OverdueHandoffs, PieceContinuer, PieceRepairer, PieceSealer |
| `broker.retention` | `feature.retention` | HistoryDeletions, HistoryTrimBatch, HistoryTrimmer, LimitCheck, ProducerExpiry, Retention, RetentionLimits, RetentionSchedule, SealedPieceTrimmer, TrimPoint, TrimRelay, TrimSearches |
| `cli` | `cli.support` | AdminVerb, Bootstrap, ClusterApi, CommandFailure, Failures, KafkaClients, Offsets, Output, Password, Poll, Ports, Printable, Stdout, Table |
| `cli` | `cli.local` | ClusterCommand, DemoCommand, DemoScript, HaproxyConfig, LocalCluster, LocalFrontDoor, LocalLayout, LocalNode, LocalSecurity |
| `cli` | `cli.topic` | ConsumeCommand, ProduceCommand, TopicCommand, TopicDetails, TopicMoveCommand |
| `cli` | `cli.operate` | ControllerCommand, DecommissionCommand, HealthCommand, JournalCommand, MaintenanceCommand, OperatorCommand, SafeToStopCommand, StatusCommand |
| `cli` | `cli.logging` | CoordinatorErrorLimit, SafeLogMessage |
| `cli` | `cli.recovery` | GivenUpCommand, JournalFilesCommands, LossPreview, LossSurvey, MetadataLossPreview, PartitionFate |
| `cli` | `cli.group` | GroupCommand, GroupDetails, GroupSeekCommand |
| `cli` | `cli.tenant` | TenantImportCommand, TenantSuspensionCommands, TenantUsageCommand |
| `http` | `http.client` | ApiClient, TenantClient |
| `http` | `http.admin` | Bill, Lookup, OperatorMove, PieceSurvey, TenantRoutes |
| `http` | `http.report` | CatalogReport, ClusterReport, MoveReport, Phrases, PiecesReport, TenantReport |
| `http` | `http.health` | Diagnosis, HealthChecks, Scene, StopCheck, StrayNodes |
| `http` | `http.metrics` | Metrics, Scrape |
| `kafka.admin` | `kafka.api.admin` | ConfigAdmin, ConfigReport, DryRun, LogAdmin, SyncedTopics, TopicAdmin, TopicSettings |
| `kafka.fetch` | `kafka.api.fetch` | Confirmations, CursorAllowance, DiskReads, DivergenceChecks, EmptyReply, FetchApi, FetchReplies |
| `kafka.produce` | `kafka.api.produce` | ProduceApi, ProduceCall, ProducerIdApi |
| `kafka.produce` | `kafka.compat` | RefusalMemory, RetryGate |
| `kafka.query` | `kafka.api.query` | ClusterApis, EpochEndApi, ListOffsetsApi, MetadataApi, MetadataReply, PartitionLookups, TimeSearch |
| `model` | `model.metadata` | Address, AdminCommand, AdminResult, Catalog, CatalogImage, Change, ChangeSet, ClusterState, ForgottenTopics, JournalKind, JournalRequest, JournalRow, Lineage, Login, Member, MetadataFormat, Move, NodeInfo, PartitionLimits, PieceAudit, Quota, Receipt, Receipts, Route, Routing, Tenant, TenantCommand, TenantId, Tenants, Topic, Topology |
| `model` | `model.codec` | ByteReader, ByteWriter, Coded, Kinds, MalformedException, NewerFormatException |
| `model` | `model.entry` | CommittedBatch, Entry, Handoff, JournalLog, Payload, SealedPiece |
| `node` | `node.disk` | CatalogFile, DataFolder, FoundFiles, PrivateFiles |
| `node` | `node.config` | InvalidConfigException, NodeConfig, Setting, Settings, SettingsReference |
| `node` | `node.usage` | UsageCopies, UsageFeed, UsageFiles, UsageFixture, UsageKeeper, UsageLedger, UsageNotes, UsageShare |
| `quorum` | `quorum.disk` | ChecksummedFile, DiskState, ForeignDiskException, LogEnd, LogFolder, SegmentFile, Snapshots, StoredLog, TermFile, VoterDisk, VoterScrub |
| `quorum` | `quorum.ratis` | ElectionWatchdog, ListenerMachine, LocalLog, Proposer, Provenance, QuorumLeadership, RatisSettings, SerialListener, VoterFeed, VoterRun |
| `quorum` | `quorum.gate` | Founders, Founding, ModelQuorum, VoteGate, WaitingReason |
| `quorum` | `quorum.transport` | GatedRpcType, QuorumPort |

## Tests

These names made sense only after the test above them.

| class | old | new |
|---|---|---|
| `AbandonedGroupRequestTest` | `soDoesOneOfItsOffsets` | `aDeletionOfOffsetsSparesALaterCommit` |
| `AbandonedGroupRequestTest` | `oneThatIsOnlyInDoubtIsToldToTryAgain` | `aJoinThatIsOnlyInDoubtIsToldToTryAgain` |
| `AbandonedRequestTest` | `soDoesOneThatArrivesLateWithoutItsHangUp` | `aPurgeThatArrivesLateWithoutItsHangUpLeavesTheMessages` |
| `AbandonedRequestTest` | `norIsOneThatASlowRequestHoldsUpForLongerThanTheWait` | `aPurgeAfterASilenceIsNotMadeIfASlowRequestHoldsItUpForLongerThanTheWait` |
| `AbandonedRequestTest` | `norOneWhoseWritesLieBeyondWhatTheNodeHasRead` | `aPurgeAfterASilenceIsNotMadeIfItsWritesLieBeyondWhatTheNodeHasRead` |
| `AbandonedRequestTest` | `norOneWithManySmallQuestionsBehindIt` | `aPurgeAfterASilenceIsNotMadeWithManySmallQuestionsBehindIt` |
| `AbandonedRequestTest` | `norIsACommit` | `aCommitAfterASilenceIsNotMadeIfItsHangUpCouldBeStuck` |
| `AbandonedRequestTest` | `soIsADeletion` | `aDeletionWithALargeQuestionBehindItIsMade` |
| `AcceptLossTest` | `orIfItIsStoppedWhileItWaits` | `acceptLossFailsIfTheControllerIsStoppedWhileItWaits` |
| `AdminRequestTest` | `norDoesOneWhoseHangUpNeverComesThoughTheControllerChanges` | `aChangeWhoseHangUpNeverComesDoesNotUndoALaterOneThoughTheControllerChanges` |
| `BadSectorAtStartTest` | `norIfItPassesForOnlyOneOfTheCheckpointFiles` | `aWithheldStoreGivesUpNothingIfTheErrorPassesForOnlyOneCheckpointFile` |
| `BadSectorAtStartTest` | `norIfASectorThatNothingNeedsStaysUnreadable` | `aWithheldStoreGivesUpNothingIfASectorThatNothingNeedsStaysUnreadable` |
| `BadSectorAtStartTest` | `soDoesOneThatCanReadTheStartOfNone` | `aStoreWithNoCheckpointOpensThoughTheStartOfNoDataFileCanBeRead` |
| `BatchCopyTest` | `soIsOneThatWasStampedAfreshInPart` | `aRetryThatWasStampedAfreshInPartIsACopy` |
| `BatchCopyTest` | `soIsACompressedOne` | `aCompressedRetryThatWasStampedAfreshInPartIsACopy` |
| `BatchCopyTest` | `soIsOneWhoseOriginalHasBeenDeleted` | `aRestampedRetryWhoseOriginalHasBeenDeletedIsACopy` |
| `BlankNodeTest` | `norWithOneThatHasTheAddressOfOneOfItsControllers` | `itExchangesNothingWithAClusterThatHasTheAddressOfOneOfItsControllers` |
| `CheckerTest` | `norDoesAnUnfinishedOne` | `anUnfinishedHistoryProvesNothing` |
| `CheckerTest` | `oneWithoutAnOffsetIsInOrderAndCountsForTheLatestOffset` | `anAcknowledgementWithoutAnOffsetIsInOrderAndCountsForTheLatestOffset` |
| `CheckerTest` | `oneWithoutAnOffsetMayHaveBeenAtARemovedOffsetThatHeldNothingElse` | `aMessageWithoutAnOffsetMayHaveBeenAtARemovedOffsetThatHeldNothingElse` |
| `CheckerTest` | `butNotAtOneBehindItsSuccessor` | `aMessageWithoutAnOffsetCannotHaveBeenBehindItsSuccessor` |
| `ClockLeapTest` | `aLeadersExpiresNoYoungMessage` | `aLeapOfTheLeadersClockExpiresNoYoungMessage` |
| `ClockLeapTest` | `notEvenFromATopicThatKeepsThemForSeconds` | `aLeapExpiresNoYoungMessageOfATopicThatKeepsThemForSeconds` |
| `ClockLeapTest` | `norDoManyLeaps` | `repeatedClockLeapsDoNotExpireMessagesEarly` |
| `ClockLeapTest` | `norDoesThatOfAFollowerWhichThenLeads` | `aLeapOnAFollowerWhichThenLeadsExpiresNoYoungMessage` |
| `CommitBacklogTest` | `norDoesOneThatIsRepeatedAfterItsShardHasLoaded` | `aCommitThatIsRepeatedAfterItsShardHasLoadedLowersNothing` |
| `CommittedOffsetsTest` | `norIfThatOneWasDeletedWhileTheShardWasElsewhere` | `aTopicInheritsNoOffsetsOfANamesakeDeletedWhileTheShardWasElsewhere` |
| `CommittedOffsetsTest` | `norWhileTheOldOffsetsAreStillInTheShard` | `aTopicInheritsNoOffsetsOfANamesakeThatAreStillInTheShard` |
| `CommittedOffsetsTest` | `norIfThatOneWasDeletedAtAnyMomentOfTheShardsLoading` | `aTopicInheritsNoOffsetsOfANamesakeDeletedAtAnyMomentOfTheShardsLoading` |
| `ConfirmedDeletionTest` | `noMessageIsServedAfterIt` | `noMessageIsServedAfterAConfirmedDeletion` |
| `ConfirmedDeletionTest` | `norIsAWriteAcknowledged` | `noWriteIsAcknowledgedAfterAConfirmedDeletion` |
| `ConfirmedDeletionTest` | `norIsItConfirmedIfAPartitionMovesMeanwhileIntoAJournalThatIsCutOff` | `aDeletionIsNotConfirmedIfAPartitionMovesMeanwhileIntoAJournalThatIsCutOff` |
| `ConfirmedDeletionTest` | `norIfItHasMovedOutOfOneThatNeverHeardSo` | `aDeletionIsNotConfirmedIfAPartitionHasLeftAJournalThatNeverHeardSo` |
| `ConfirmedDeletionTest` | `norIfTheNodeLearnsOfTheMoveAndTheDeletionOnlyFromASnapshot` | `aDeletionIsNotConfirmedEarlyIfTheNodeLearnsOfItAndAMoveFromASnapshot` |
| `ControllerDiskLossTest` | `norDoesItHideNewMessagesFromTheLag` | `aCommitInAForgottenPartitionHidesNoNewMessagesFromTheLag` |
| `ControllerOutOfReachTest` | `soDoesOneThatLosesAReplicaWhileTheOtherTwoAreCutApart` | `aControllerThatLosesAReplicaWhileTheOtherTwoAreCutApartGivesWay` |
| `CopyRacesTest` | `oneThatGainsOnTheJournalHasAllTheTimeItNeeds` | `aCopyThatGainsOnTheJournalHasAllTheTimeItNeeds` |
| `CopyRacesTest` | `soHasOneThatItsOwnLimitHoldsBack` | `aCopyThatItsOwnLimitHoldsBackHasAllTheTimeItNeeds` |
| `DamagedArchiveTest` | `norAreDamagedMessages` | `damagedMessagesAreNotGivenUpWithArchives` |
| `DeletedAtTheSuccessorTest` | `norTheMessagesOfADeletedTopicWhoseNameHasBeenReused` | `aDeposedLeaderServesNoMessageOfADeletedTopicWhoseNameHasBeenReused` |
| `DeletedTenantGroupsTest` | `norIfTheShardWasElsewhereAllTheWhile` | `aNewTenantSeesNothingOfItsNamesakeThoughTheShardWasElsewhereAllTheWhile` |
| `DeletionAcrossPiecesTest` | `norIsOneInTheOpenPiece` | `aDeletionInTheOpenPieceThatAMoveOvertakesIsNotAcknowledged` |
| `DepartedProducerTest` | `soAreThoseThatWereWaitingToBeDecrypted` | `writesThatWereWaitingToBeDecryptedAreStored` |
| `DeposedCoordinatorTest` | `soIsAMemberWhoseShardIsLoading` | `aMemberWhoseShardIsLoadingIsSentAway` |
| `DeposedLeaderFetchTest` | `norIfTheControllerTellsOfALaterEpoch` | `itServesNoMessageIfTheControllerTellsOfALaterEpoch` |
| `DeposedLeaderFetchTest` | `norDoesItSayWhereAPartitionStartsInAnEmptyAnswer` | `itDoesNotSayWhereAPartitionStartsInAnEmptyAnswer` |
| `DeposedLeaderFetchTest` | `oneThatHearsNoControllerServesOnItsFollowersWord` | `aLeaderThatHearsNoControllerServesOnItsFollowersWord` |
| `DiagnosisTest` | `soAreNodesThatAreInSyncButDoNotReachEachOther` | `nodesThatAreInSyncButDoNotReachEachOtherAreAProblem` |
| `DisconnectThrottleTest` | `oneThatIsNotIsSentAwaySooner` | `aClientThatIsNotServedIsSentAwaySooner` |
| `DiskTroubleTest` | `soIsOneOnDisksThatAreFull` | `aDamagedBatchIsMendedOnDisksThatAreFull` |
| `EarlySigtermTest` | `whileTheLauncherRuns` | `aNodeExitsCleanlyWhileTheLauncherRuns` |
| `EarlySigtermTest` | `whileTheJvmStarts` | `aNodeExitsCleanlyWhileTheJvmStarts` |
| `EarlySigtermTest` | `whileItsCommandLineIsParsed` | `aNodeExitsCleanlyWhileItsCommandLineIsParsed` |
| `EpochEndTest` | `whetherOrNotTheLostOffsetsHaveBeenUsedAgain` | `aConsumerIsSentBackToTheLossWhetherOrNotTheLostOffsetsHaveBeenUsedAgain` |
| `EpochEndTest` | `howeverManyFailoversRestartsAndRebuildsFollow` | `aConsumerIsSentBackToTheLossHoweverManyFailoversRestartsAndRebuildsFollow` |
| `EpochEndTest` | `orToTheStartIfThoseHaveGoneToo` | `aConsumerIsSentToTheStartIfTheMessagesBeforeTheLossHaveGone` |
| `ErasureAtALaggardTest` | `theyAreErasedToo` | `aLaggardErasesADeletedTopicsMessages` |
| `ErasureAtALaggardTest` | `evenIfItIsKilledBeforeItsStorageThreadHasHadATurn` | `aLaggardErasesThemEvenIfKilledBeforeItsStorageThreadHasHadATurn` |
| `ErasureTest` | `soDoThoseThatHadExpiredAndLieInFilesThatABusyLogReuses` | `expiredMessagesInFilesThatABusyLogReusesAreErased` |
| `ErasureTest` | `soDoThoseInTheUnwrittenEndOfAReusedFile` | `messagesInTheUnwrittenEndOfAReusedFileAreErased` |
| `EvictedProducerTest` | `alsoIfItSharesItsStretchWithAProducerThatHadJustComeBack` | `aRetryIsConfirmedIfItSharesItsStretchWithAProducerThatHadJustComeBack` |
| `EvictedProducerTest` | `alsoIfTheLaterBatchIsDeletedJustAfterItWasFound` | `aRetryIsConfirmedIfTheLaterBatchIsDeletedJustAfterItWasFound` |
| `EvictedProducerTest` | `butItIsRecognisedWhereAPartitionHasHadToForgetOnlyAFew` | `aRetryIsRecognisedWhereAPartitionHasHadToForgetOnlyAFewProducers` |
| `EvictedProducerTest` | `itCannotSkipABatchWhileItsLastIsRetained` | `aProducerCannotSkipABatchWhileItsLastIsRetained` |
| `EvictedProducerTest` | `norIsOneFromBeforeItsLastBatchAfterARestartAndAMove` | `aRetryFromBeforeTheLastBatchIsNoDuplicateAfterARestartAndAMove` |
| `FairSchedulerTest` | `soDoesOneThatHasReadAheadOfIt` | `aTenantThatHasReadAheadOfItsRateWaitsAlone` |
| `FetchFairnessTest` | `soDoThoseOfAFetchThatIsTooLargeForTheNodeToRemember` | `everyPartitionMovesOnInAFetchThatIsTooLargeForTheNodeToRemember` |
| `FetchTest` | `norIsItEmptyIfMemoryStaysScarce` | `aFetchIsNotEmptyThoughMemoryStaysScarce` |
| `FetchTest` | `butIsRefusedIfThatTakesLong` | `aConsumerIsRefusedIfTheNewEpochTakesLongToCommit` |
| `FewDescriptorsTest` | `norDoesATenantThatTakesAllItCan` | `aTenantThatTakesAllItCanKeepsNobodyFromLoggingIn` |
| `FillingDiskTest` | `soIsOneWhosePartitionHasMoved` | `aTenantThatFillsTheDisksIsRefusedThoughItsPartitionHasMoved` |
| `FollowersLostInTurnTest` | `soDoesOneWhoseFollowersAnswerItsQuestionsButNeverGetItsEntries` | `aLeaderWhoseFollowersAnswerItsQuestionsButNeverGetItsEntriesGoes` |
| `FormerTenantTest` | `norCreateATopicThatWouldOutliveItsTenant` | `aRequestThatWasWaitingCannotCreateATopicThatWouldOutliveItsTenant` |
| `FrontDoorTest` | `soDoesAClientsOwnHeaderBehindTheDoors` | `aClientsOwnHeaderBehindTheDoorsEndsTheConnection` |
| `FullNodesTest` | `norDoAFullNodeAndOneThatIsDown` | `aFullNodeAndOneThatIsDownStopNoPartitionForMoreThanTenSeconds` |
| `GiveUpArchivesTest` | `itTellsTheLeaderIfTheThirdIsToo` | `theLeaderIsToldIfAllThreeCopiesAreDamaged` |
| `GiveUpArchivesTest` | `butNotUnconfirmed` | `nothingIsGivenUpWithoutConfirmation` |
| `GiveUpArchivesTest` | `norWhileTheThirdMayBeIntact` | `nothingIsGivenUpWhileTheThirdCopyMayBeIntact` |
| `GivenUpCommandTest` | `itPrintsThem` | `quarantinedMessagesArePrinted` |
| `GivenUpCommandTest` | `asJsonTheyAreWhole` | `quarantinedMessagesAreWholeAsJson` |
| `GroupListingTest` | `soIsOneThatAsksADrainedNode` | `aListingThatAsksADrainedNodeIsComplete` |
| `GroupListingTest` | `orARestartedOneBeforeItsShardsAreBack` | `aListingThatAsksARestartedNodeBeforeItsShardsAreBackIsComplete` |
| `GroupListingTest` | `soIsOneThatHadNoReasonToLookBeforeThat` | `aStandInThatHadNoReasonToLookIsInDoubtOnceTheHomeIsBack` |
| `HandoffsTest` | `soDoProducers` | `producersKeepTheirAgeOnAnotherJournalsClock` |
| `HandoverTest` | `norAreTheyKeptForLongIfItNeverHears` | `clientsAreNotKeptForLongIfTheSuccessorNeverHears` |
| `HistoryReadTest` | `soDoesOneWhoseQueriesReachOnlyOneReplica` | `aLeaderWhoseQueriesReachOnlyOneReplicaGivesWay` |
| `HistoryReadTest` | `soDoesOneWhoseConsumersKeepGivingUp` | `aLossyLeaderWhoseConsumersKeepGivingUpGivesWay` |
| `HistoryReadTest` | `itStaysIfAReplicaLosesThemInstead` | `aLeaderStaysIfOnlyAReplicaLosesLargePackets` |
| `HostsTest` | `soDoesTheLastInAnotherRack` | `theLastCopyInAnotherRackStaysThereThoughItsDiskIsFull` |
| `InterruptedTransferTest` | `alsoIfThatPartsOnlyFromWhatTheSecondTryCopied` | `itBeginsAgainTowardsAHistoryThatPartsOnlyFromWhatTheSecondTryCopied` |
| `JournalRequestQueueTest` | `norCanOneWhoseFollowerHasStalled` | `aJournalWhoseFollowerHasStalledCannotWait` |
| `JournalRequestQueueTest` | `orAtTheNextTickIfItIsSlowTo` | `journalsThatGoToTheSameNodeMoveAtTheNextTickIfTheLastIsSlowToResign` |
| `LastingFaultDuringAMoveTest` | `oneThatGoesToSuchAJournalCanBeReadAndIsWrittenOnceThereIsRoom` | `aPartitionThatMovesToAFullJournalCanBeReadAndIsWrittenOnceThereIsRoom` |
| `LateBytesTest` | `aLullShowsThatTheyHaveAllCome` | `aLullShowsThatAllLateBytesHaveCome` |
| `LateBytesTest` | `soDoesAStreamThatGoesOnForSeconds` | `aStreamThatGoesOnForSecondsShowsThatAllLateBytesHaveCome` |
| `LocalClusterTest` | `norAfterARestartThatGaveUp` | `upChangesNoSettingBehindTheBackOfRunningNodesAfterARestartThatGaveUp` |
| `LogSearchesTest` | `norDoesOneThatIsRefused` | `aRefusedSearchDoesNotLookAtAllThatRest` |
| `LogSearchesTest` | `thoseThatCouldReadNothingKeepNoOtherOut` | `searchesThatCouldReadNothingKeepNoOtherOut` |
| `LossPreviewTest` | `andThoseBeforeDamage` | `itNamesTheOffsetsBeforeDamage` |
| `LossPreviewTest` | `andThoseThatAMovedPartitionHasInHealthyJournalsBeforeAHole` | `itNamesTheOffsetsThatAMovedPartitionHasInHealthyJournalsBeforeAHole` |
| `LossPreviewTest` | `andWhatAForkedJournalsOtherReplicaSetsAside` | `itNamesWhatAForkedJournalsOtherReplicaSetsAside` |
| `LossPreviewTest` | `andAHoleBetweenPiecesInJournalsThatAreAllKept` | `itNamesAHoleBetweenPiecesInJournalsThatAreAllKept` |
| `LossPreviewTest` | `andAPartitionWhoseLastPieceNobodyHolds` | `itNamesAPartitionWhoseLastPieceNobodyHolds` |
| `LossPreviewTest` | `butNoPartitionWhosePiecesJoinUp` | `itNamesNoPartitionWhosePiecesJoinUp` |
| `LoweredRetentionTest` | `soIsOneThatFallsWhileAnEarlierPiecesTrimIsCommitted` | `aLimitThatFallsWhileAnEarlierPiecesTrimIsCommittedIsApplied` |
| `ManyTopicsTest` | `allCanBeDescribed` | `allTopicsCanBeDescribed` |
| `ManyTopicsTest` | `soCanTheirSettings` | `allTopicsSettingsCanBeDescribed` |
| `MemberBytesTest` | `soIsOneThatWasStoredBeforeAnUpgrade` | `aSubscriptionWithEqualKeysThatWasStoredBeforeAnUpgradeIsRefusedUnparsed` |
| `MemberBytesTest` | `oneWhoseNamesShareASlotIsUpgradedAsCheaplyAsAnyOther` | `anAssignmentWhoseNamesShareASlotIsUpgradedAsCheaplyAsAnyOther` |
| `MemberBytesTest` | `soIsAMemberWithThousandsOfDenselyNumberedTopics` | `aMemberWithThousandsOfDenselyNumberedTopicsIsUpgradedCheaply` |
| `MemberBytesTest` | `andOneWhoseTopicsAreNamedByDate` | `aMemberWhoseTopicsAreNamedByDateIsUpgradedCheaply` |
| `MinoritySplitTest` | `itsProducersAreToldToLookForTheLeader` | `producersOnTheSmallSideAreToldToLookForTheLeader` |
| `MoveChecksTest` | `itMayOnceItHasExpired` | `anOldPieceMayReadAsEmptyOnceItHasExpired` |
| `MoveChecksTest` | `norDoesOneInWhichThePolicyMovesNothing` | `aHistoryInWhichThePolicyMovesNothingProvesNothing` |
| `MoveChecksTest` | `norOneInWhichEveryAimedFaultMisses` | `aHistoryInWhichEveryAimedFaultMissesProvesNothing` |
| `MovingPartitionTest` | `norDoesItSayThatOneHasNothingToRead` | `aFetchDoesNotSayThatAnArrivingPartitionHasNothingToRead` |
| `MovingPartitionTest` | `soDoesAListingOfSizes` | `aListingOfSizesWaitsForTheHandoff` |
| `MovingPartitionTest` | `andSoDoesATenantsUsage` | `aTenantsUsageIsRefusedRatherThanLeaveOutAPartitionThatDoesNotArrive` |
| `MovingPartitionTest` | `norDoesItIfTheMoveIsSlow` | `librdkafkaDoesNotOvertakeABatchThatTheOldLeaderHasThoughTheMoveIsSlow` |
| `MovingPartitionTest` | `itsRefusalCostsItNoRetry` | `librdkafkasRefusalCostsItNoRetry` |
| `MovingPartitionTest` | `norIsLibrdkafkaIfThisNodeLeadsBothJournals` | `librdkafkaIsNotRefusedIfThisNodeLeadsBothJournals` |
| `OffsetAnswersTest` | `butOnlyAnUpToDateCatalogSaysSo` | `onlyAnUpToDateCatalogCallsAPartitionUnknown` |
| `OldCatalogTest` | `oneWithNoOlderTopicKeepsItsBillWhenItIsGivenAPassword` | `aForgottenTenantWithNoOlderTopicKeepsItsBillWhenItIsGivenAPassword` |
| `OldCatalogTest` | `itsLatestOwnerInheritsNoSuspension` | `aNamesLatestOwnerInheritsNoSuspension` |
| `OldCatalogTest` | `soDoesOneWhoseNamesLastOwnerComesBack` | `aLastBillOutlastsTheReturnOfItsNamesEarlierOwner` |
| `OldCatalogTest` | `soDoesOneThatWasRevokedWhileTheCatalogKeptChanging` | `aLoginThatWasRevokedWhileTheCatalogKeptChangingStaysOut` |
| `OldCatalogTest` | `oneThatKnowsNoMoreThanTheOthersDidUndoesNoNewPassword` | `aReturningNodeThatKnowsNoMoreThanTheOthersDidUndoesNoNewPassword` |
| `OldCatalogTest` | `norDoTheySpeakForIt` | `nodesThatKnewTheSecondLossDoNotSpeakForOneThatWasAwayThroughBoth` |
| `OldCatalogTest` | `thatHoldsEvenIfNoControllerHadATopicOrATenant` | `deletingATenantErasesItsForgottenTopicsEvenIfNoControllerHadATopicOrATenant` |
| `OldDisksTest` | `butNotWhileItsEndIsUnflushed` | `aLongerLogOutsideTheSetIsNotElectedWhileItsEndIsUnflushed` |
| `OldDisksTest` | `norDoOlderCopiesIfNoControllerHasRunSince` | `olderCopiesDoNotGoOnIfNoControllerHasRunSince` |
| `OldDisksTest` | `norIsItWhenTheyHadGoneOnWithoutIt` | `theOnlyCompleteReplicaIsNotErasedWhenTheOthersHadGoneOnWithoutIt` |
| `OldDisksTest` | `andCountsThemInItsSize` | `aNodeCountsWhatItSetAsideInItsSize` |
| `OldDisksTest` | `soIsAReplicaThatWasReplacedBeforeItCouldBeCompared` | `aReplicaThatWasReplacedBeforeItCouldBeComparedIsSetAside` |
| `OldDisksTest` | `soIsAReplicaThatReturnsLaterAndItIsKeptWhileThereIsNoRoom` | `aReplicaThatReturnsLaterIsSetAsideAndKeptWhileThereIsNoRoom` |
| `OldDisksTest` | `oneThatHasReadTheNewMessagesUpToTheSameOffsetGoesOnFromThere` | `aConsumerThatHasReadTheNewMessagesUpToTheSameOffsetGoesOnFromThere` |
| `OldDisksTest` | `itsLaterBatchDoesNotOvertakeTheOneThatFollowsTheLoss` | `aProducersLaterBatchDoesNotOvertakeTheOneThatFollowsTheLoss` |
| `OldDisksTest` | `itAlsoGoesOnIfThePartitionHasMovedSinceTheLoss` | `anIdempotentProducerGoesOnIfThePartitionHasMovedSinceTheLoss` |
| `OldRepeatTest` | `oneWhoseOriginalIsDeletedIsConfirmedAlsoByTheNextLeader` | `aRepeatWhoseOriginalIsDeletedIsConfirmedAlsoByTheNextLeader` |
| `OldRepeatTest` | `oneFromBeforeItsProducersUnbrokenRunIsNotConfirmed` | `aRepeatFromBeforeItsProducersUnbrokenRunIsNotConfirmed` |
| `OpenDescriptorsTest` | `norWithRewritingReadingErasingAndSettingAside` | `descriptorsDoNotGrowWithRewritingReadingErasingAndSettingAside` |
| `OutOfDescriptorsTest` | `norDoesOneThatIsStarting` | `aStartingStoreLosesNothing` |
| `PassingReadErrorTest` | `soDoesOneThatCanReadNeitherCheckpointFile` | `aNodeThatCanReadNeitherCheckpointFileReturnsByItself` |
| `PassingReadErrorTest` | `soDoesOneAfterAnOutageOfAllThree` | `aNodeWithAnUnreadableSectorReturnsByItselfAfterAnOutageOfAllThree` |
| `PeerLinksTest` | `soDoesOneThatIsKnownOnlyFromTheMetadata` | `aReplacementThatIsKnownOnlyFromTheMetadataTakesOverAllLanes` |
| `PeerLinksTest` | `soDoesOneWhosePredecessorFrozeBeforeItHadGreeted` | `aReplacementWhosePredecessorFrozeBeforeItHadGreetedTakesOverAllLanes` |
| `ProduceTest` | `butItDoesOnceThatRetryHasHadItsTime` | `aJournalThatHasStoodDownClosesTheConnectionOnceAnothersRetryHasHadItsTime` |
| `ProduceTest` | `norIsAClientThatHasNamedItself` | `aClientThatHasNamedItselfIsNotTakenForKafkajs` |
| `ProduceTest` | `norIsOneThatGreetsInAnotherVersion` | `aClientThatGreetsInAnotherVersionIsNotTakenForKafkajs` |
| `ProduceTest` | `norIsOneThatLeavesTheLargestTimestampUnset` | `aClientThatLeavesTheLargestTimestampUnsetIsNotTakenForKafkajs` |
| `ProducerArchiveTest` | `itServesKafkajsToo` | `theArchiveServesKafkajsToo` |
| `ProducerArchiveTest` | `itCannotSkipABatchThoughItsLastIsDeleted` | `aProducerCannotSkipABatchThoughItsLastIsDeleted` |
| `ProducerArchiveTest` | `notEvenSuchATenantIsRefusedWhileItsMessagesAreWithinItsQuota` | `aTenantThatNeverStopsStartingProducersIsNotRefusedWithinItsQuota` |
| `ProducerIdsWithoutAQuorumTest` | `theyNeverRunOut` | `producerIdsNeverRunOut` |
| `QuotaTest` | `norDoesAReader` | `aReaderThatIsNoTenantDoesNotEscapeTheDebtByReconnecting` |
| `RacingWritersTest` | `theyFillTheQuotaAndExceedItByAtMostA64th` | `racingWritersFillTheQuotaAndExceedItByAtMostA64th` |
| `RacingWritersTest` | `soTheyDoWhileALeaderIsSilent` | `nodesThatCompeteForTheLastRoomFillItWhileALeaderIsSilent` |
| `RacingWritersTest` | `norDoTricklesOnOtherNodesKeepOutABatchThatNeedsMostOfTheRoom` | `tricklesOnOtherNodesDoNotKeepOutABatchThatNeedsMostOfTheRoom` |
| `ReadErrorsDuringALossTest` | `unlessTheOperatorAcceptsThatLossToo` | `theChosenCopyIsTrimmedIfTheOperatorAcceptsThatLossToo` |
| `RebornTopicTest` | `norWhileAJournalIsCutOffFromTheControllersButStillCommits` | `aNameIsNotReusedWhileAJournalIsCutOffFromTheControllersButStillCommits` |
| `RebuildBesideAFullDiskTest` | `soIsOneToANodeThatCannotReachTheReplicas` | `aMoveToANodeThatCannotReachTheReplicasIsMadeToAnother` |
| `ReliefsTest` | `norDoesReliefThatHasBeenTakenBack` | `reliefThatHasBeenTakenBackDoesNothingForAStraggler` |
| `ReliefsTest` | `itMayGoWithoutOnlyIfAllPlacesWereTakenBeforeItBegan` | `aStragglerMayGoWithoutReliefOnlyIfAllPlacesWereTakenBeforeItBegan` |
| `RetryGateTest` | `norDoesAPauseAloneOnALongPath` | `aPauseAloneOnALongPathShowsNoRetry` |
| `RetryGateTest` | `soDoesOneThatNeverRetries` | `aProducerThatNeverRetriesGetsIn` |
| `ReusedAddressTest` | `norDoesItHelpToFoundACluster` | `aBlankStrangerDoesNotHelpToFoundACluster` |
| `ReusedAddressTest` | `butItDoesOfOneThatCallsThemAll` | `anAcceptedLossTakesTheIdOfAClusterThatCallsAllAddresses` |
| `ReusedAddressTest` | `thoughNotIfThatClusterIsAliveElsewhere` | `anAcceptedLossDoesNotTakeTheIdOfAClusterThatIsAliveElsewhere` |
| `ReusedSequenceTest` | `theyMayBeMoreOrFewerThanWereStored` | `theOtherMessagesMayBeMoreOrFewerThanWereStored` |
| `ReusedSequenceTest` | `itIsNotCalledStoredForLyingInTheRun` | `aBatchIsNotCalledStoredForLyingInTheRun` |
| `RollingRestartTest` | `unlessTheJournalCannotCommitWithoutIt` | `aNewProcessJoinsAtOnceIfTheJournalCannotCommitWithoutIt` |
| `SegmentFileTest` | `norDoesOneThatKeptOnlyTheLaterSectorsOfThatWriteButAHoleBeforeAnotherEntryIsDamage` | `aWriteThatKeptOnlyItsLaterSectorsIsTornButAHoleBeforeAnotherEntryIsDamage` |
| `ServingCheckTest` | `oneThatTurnsClientsAwayIsSentNone` | `aNodeThatTurnsClientsAwayIsSentNone` |
| `SettingAsideTest` | `norForOneThatCanBeReadAgainAfterHalfAnHour` | `nothingIsLeftOutForASectorThatCanBeReadAgainAfterHalfAnHour` |
| `SlowNewcomerTest` | `oneThatCopiesMoreSlowlyThanTheJournalGrowsIsReplaced` | `aNewcomerThatCopiesMoreSlowlyThanTheJournalGrowsIsReplaced` |
| `SlowNewcomerTest` | `oneThatIsSlowButGainsOnTheJournalIsKept` | `aNewcomerThatIsSlowButGainsOnTheJournalIsKept` |
| `SlowNodeTest` | `soDoesTheOnlyHotPartition` | `theOnlyHotPartitionSoonLosesAFollowerThatStaysLate` |
| `SlowNodeTest` | `norDoesOneThatFillsItByReadingABacklogButTheNodeIsRelievedIfItStaysSlowAfterThat` | `aBacklogThatFillsALinkMovesNoBystanderUnlessTheNodeStaysSlowAfterwards` |
| `SlowNodeTest` | `butItLeavesALeaderThatCarriedItWellAndHasSinceSlowedDown` | `aVeryHotPartitionLeavesALeaderThatCarriedItWellAndHasSinceSlowedDown` |
| `StaleGroupQuotaTest` | `orIfTheQuotaTurnsOutToHaveBeenRaised` | `aRefusalIsRetriableIfTheQuotaTurnsOutToHaveBeenRaised` |
| `StaleGroupQuotaTest` | `orIfTheNodeTurnsOutToStandInForAnother` | `aRefusalIsRetriableIfTheNodeTurnsOutToStandInForAnother` |
| `StaleGroupQuotaTest` | `orIfTopicsThatSeemedAbsentTurnOutToExist` | `aRefusalIsRetriableIfTopicsThatSeemedAbsentTurnOutToExist` |
| `StaleGroupQuotaTest` | `norWhileTheyGoOverSeveralTurns` | `aDeletedTopicsOffsetsRefuseNoCommitWhileTheyGoOverSeveralTurns` |
| `StaleLoginTest` | `norCreatesOne` | `aLoginThatTheSyncShowsToHaveEndedCreatesNoTopic` |
| `StaleLoginTest` | `norMentionsOneIntoBeing` | `aLoginThatTheSyncShowsToHaveEndedMentionsNoTopicIntoBeing` |
| `StaleLoginTest` | `norListsThem` | `aLoginThatTheSyncShowsToHaveEndedListsNoTopic` |
| `StaleLoginTest` | `norIsOneThatTheSyncBrings` | `aPasswordThatTheSyncBringsIsNotCalledWrong` |
| `StaleLoginTest` | `norIsATenantCalledSuspendedThatMayHaveBeenResumed` | `aTenantThatMayHaveBeenResumedIsNotCalledSuspended` |
| `StaleNodeTest` | `norIsOneThatHeldNothingLongAgo` | `aNodeThatHeldNothingLongAgoIsNotCalledDrained` |
| `StaleNodeTest` | `norOneWhoseDecommissioningWasCalledOff` | `aNodeWhoseDecommissioningWasCalledOffIsNotDrained` |
| `StaleNodeTest` | `butNotWhileItMayHoldTheOnlyCopyOfSomeUsage` | `aNodeIsNotDrainedWhileItMayHoldTheOnlyCopyOfSomeUsage` |
| `StaleNodeTest` | `norWhileItMayHoldTheOnlyCopyOfSomeMessages` | `aNodeIsNotDrainedWhileItMayHoldTheOnlyCopyOfSomeMessages` |
| `StaleNodeTest` | `norIsItIfTheAskedNodeLosesTheControllerTooMeanwhile` | `thereIsNoBillIfTheAskedNodeLosesTheControllerMeanwhile` |
| `StaleNodeTest` | `soTheyAreIfTheControllerIsSilent` | `theLeadersOfNamedTopicsAreGivenThoughTheControllerIsSilent` |
| `StaleRefusalTest` | `norDoesItFenceAProducerByAnEpochThatWasNeverCommitted` | `aDeposedLeaderDoesNotFenceAProducerByAnEpochThatWasNeverCommitted` |
| `StaleRefusalTest` | `norAQuotaThatHasBeenRaised` | `aLeaderThatHasNotHeardOfARaisedQuotaDoesNotEnforceTheOldOne` |
| `StandInQuotaTest` | `evenOnceItHasBecomeThePreferredLeaderForAsLongAsTheOtherIsAway` | `aStandInThatBecomesPreferredLeaderAllowsTwiceTheQuotaWhileTheOtherIsAway` |
| `StoodDownLeaderTest` | `butNotAtANodeThatServesNone` | `aClientThatComesBackLosesItsConnectionAtANodeThatServesNoJournal` |
| `StoodDownLeaderTest` | `norIfItReadsNoReplies` | `aClientThatComesBackLosesItsConnectionIfItReadsNoReplies` |
| `StopCheckTest` | `norWhileAnotherMayVoteButIsCutOff` | `aControllerMayNotStopWhileAnotherMayVoteButIsCutOff` |
| `StopCheckTest` | `norIfOneOfThemDoesNotTakeItsLog` | `theLeaderMayNotStopIfAFollowerDoesNotTakeItsLog` |
| `StopCheckTest` | `norAreTwoOfWhichTheNextControllerWouldFenceOne` | `twoCopiesOfWhichTheNextControllerWouldFenceOneAreNotEnough` |
| `StopCheckTest` | `thatGoesForJournalsOfWhichTheLeadingControllerHasNoCopy` | `aCopyThatWouldBeFencedDoesNotCountWhereTheLeadingControllerHasNone` |
| `StopCheckTest` | `norIsItAVoter` | `aNodeWhoseDiskHangsIsNoVoter` |
| `StrayNodesTest` | `soMayOneThatAnswersWithOldMetadata` | `anInSyncSetThatAnswersWithOldMetadataMayServeOn` |
| `ToolsTest` | `norDoesItTakeACommitsEpochAway` | `theSeekThatTheRunbookAdvisesKeepsACommitsEpoch` |
| `TopicCommandsTest` | `orIfALongerOneTakesItsName` | `consumeUntilEndFailsIfTheTopicIsRecreatedLonger` |
| `TopicCommandsTest` | `butNotOneThatWaitsForAnotherToLetGoOfItsPartition` | `aMemberThatWaitsForAnotherToLetGoOfItsPartitionHasNotReachedTheEnd` |
| `UnadvertisedBrokerFilesTest` | `butNotOnceThatIsOverAMinuteAgo` | `aNodeForgetsWhomItLeftOutOverAMinuteAgo` |
| `UndiallableNodeTest` | `theyAreGivenNothingUntilTheyCanBeReached` | `undiallableNodesAreGivenNothingUntilTheyCanBeReached` |
| `UnheardRevocationTest` | `norDoesOneThatIsCutOffWithItsFollowers` | `aLeaderThatIsCutOffWithItsFollowersTakesNoMoreOfARevokedLoginsWrites` |
| `UpgradeDuringRebalanceTest` | `itIsAskedToRetryUntilTheyHaveChangedIt` | `anUpgradingMemberIsAskedToRetryUntilTheOthersHaveChangedTheirProtocol` |
| `UpgradeDuringRebalanceTest` | `orHaveChosenTheirFirst` | `anUpgradingMemberIsAskedToRetryUntilTheOthersHaveChosenTheirFirstProtocol` |
| `UpgradeDuringRebalanceTest` | `oneThatWasGivenItsFirstRejoinsIfTheGroupBecomesClassicAgain` | `aStaticMemberThatWasGivenItsFirstAssignmentRejoinsIfTheGroupBecomesClassicAgain` |
| `UsageTest` | `norDoesAnotherClustersNodeWithItsId` | `anotherClustersNodeWithItsIdDoesNotAnswerForALostOne` |
| `VerificationTest` | `soIsAShortenedMessageOrAnotherPartitions` | `aShortenedMessageOrAnotherPartitionsIsCorruption` |

## The variables

The classes' variables kept their old names for another release, such as `InFlightRequest exchange` and `FatalErrorHandler fuse`. About 1,600 lines were renamed in the same way,
by type and name. A variable takes its type's last word, or its whole name where that word is taken. `Doubt` became `LateRequestCheck`, and `NodeChart` became `NodeHealthHistory`.
`CatalogReport.bookmark` stays, since it is a field of the HTTP API, and so does the file `metadata.bookmark`.
