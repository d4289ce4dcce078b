package quire.feature.producers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.producers.Sequencer.Fresh;
import quire.feature.producers.Sequencer.Refusal;
import quire.feature.producers.Sequencer.Repeat;
import quire.model.PieceIds;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.model.entry.Section;
import quire.partition.JournalState;
import quire.partition.Partition;

class SequencerTest {
    private static final long ORDERS = 7;
    private static final byte GZIP = 1;

    private static final long FIRST_ID_AFTER_RESTORE = 100;

    private JournalState state = new JournalState();
    private boolean hasGoneBack = true;
    private RetryStyle style = RetryStyle.SAME_BYTES;
    private int tries;
    private long firstNewProducerId;
    private Sequencer leader = new Sequencer(state);
    private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();

    @Test
    void aRetryGetsItsOriginalOffsetWhetherOrNotThatHasCommitted() {
        assertThat(send(1, 0, 0, 3)).isEqualTo(new Fresh(0));
        assertThat(send(1, 0, 3, 2)).isEqualTo(new Fresh(3));
        assertThat(send(1, 0, 3, 2)).isEqualTo(new Repeat(3));
        commit();
        assertThat(send(1, 0, 0, 3)).isEqualTo(new Repeat(0));
    }

    @Test
    void usingAProducersIdInAnotherPartitionNeitherFencesItNorDisturbsItsSequence() {
        long neighbours = 8;
        send(1, 0, 0, 3);
        byte[] forged = batch(1, 99, 0, 50);
        assertThat(leader.judge(neighbours, new BatchBytes(forged), 0, sender()))
                .isEqualTo(new Fresh(0));
        var batch = new Payload.Batch(neighbours, new BatchBytes(forged));
        uncommitted.add(new Entry(1, 1, 0, batch));
        leader.appended(uncommitted.getLast(), batch, RetryStyle.NO_FINGERPRINT);
        commit();

        assertThat(send(1, 0, 3, 2)).isEqualTo(new Fresh(3));
    }

    @Test
    void aNewLeaderKnowsTheCommittedBatchesAndNotTheOthers() {
        send(1, 0, 0, 3);
        commit();
        send(1, 0, 3, 2);

        failOver();

        assertThat(send(1, 0, 0, 3)).isEqualTo(new Repeat(0));
        assertThat(send(1, 0, 5, 1)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(send(1, 0, 3, 2)).isEqualTo(new Fresh(3));
    }

    @Test
    void aNewProducersSecondBatchCannotOvertakeItsFirst() {
        assertThat(send(1, 0, 3, 2)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(send(1, 0, 0, 3)).isEqualTo(new Fresh(0));
    }

    @Test
    void aNewEpochStartsAtZeroAndFencesTheOldOne() {
        send(1, 0, 0, 3);
        assertThat(send(1, 1, 3, 1)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(send(1, 1, 0, 3)).isEqualTo(new Fresh(3));
        assertThat(send(1, 0, 3, 1)).isEqualTo(Refusal.STALE_EPOCH);
    }

    /** librdkafka raises its epoch when any message is refused, and numbers its unanswered batches anew. */
    @Test
    @ExpectedToFail(value = "Under a new epoch it is just like a new batch", withExceptions = AssertionError.class)
    void anUnansweredBatchThatComesAgainUnderANewEpochIsARepeat() {
        send(1, 0, 0, 3);
        commit();
        failOver();

        assertThat(send(1, 1, 0, 3)).isEqualTo(new Repeat(0));
    }

    @Test
    void aForgottenProducerGoesOnFromWhereItWasAndItsSequenceWraps() {
        send(1, 0, 0, 3);
        expireAllProducers();

        assertThat(send(1, 0, Integer.MAX_VALUE - 1, 3)).isEqualTo(new Fresh(3));
        assertThat(send(1, 0, 1, 1)).isEqualTo(new Fresh(6));
    }

    @Test
    void everyForgottenProducerMayGoOnAlsoAfterACheckpointButNoLaterOne() {
        send(5, 0, 0, 1);
        send(9, 0, 0, 1);
        send(2, 0, 0, 1);
        expireAllProducers();

        for (JournalState held : new JournalState[] {state, JournalState.decode(state.encode())}) {
            Sequencer next = new Sequencer(held);
            for (long producer : new long[] {2, 5, 9}) {
                assertThat(next.judge(ORDERS, new BatchBytes(batch(producer, 0, 1, 1)), 0, sender()))
                        .isEqualTo(new Fresh(3));
            }
            assertThat(next.judge(ORDERS, new BatchBytes(batch(10, 0, 1, 1)), 0, sender()))
                    .isEqualTo(Refusal.DOES_NOT_FOLLOW);
        }
    }

    @Test
    void aForgottenProducerCannotOvertakeItsOwnRefusedBatch() {
        send(1, 0, 0, 3);
        expireAllProducers();

        hasGoneBack = false;
        assertThat(send(1, 0, 5, 1)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        hasGoneBack = true;
        assertThat(send(1, 0, 3, 2)).isEqualTo(new Fresh(3));
    }

    @Test
    void onlyAnOldBatchInItsProducersUnbrokenRunIsCertainlyStored() {
        send(2, 0, 0, 100);
        firstNewProducerId = 2;
        for (int sequence = 40; sequence < 47; sequence++) {
            send(1, 0, sequence, 1);
        }
        commit();
        failOver();

        assertThat(send(1, 0, 40, 1)).isEqualTo(new Sequencer.OldRepeat(100, true, false));
        assertThat(send(1, 0, 39, 1)).isEqualTo(new Sequencer.OldRepeat(99, false, false));
    }

    @Test
    void nobodyCanHaveBeenForgottenByAPartitionThatWasNeverWrittenTo() {
        send(2, 0, 0, 3);
        expireAllProducers();

        assertThat(leader.judge(ORDERS + 1, new BatchBytes(batch(1, 0, 3, 2)), 0, sender()))
                .isEqualTo(Refusal.DOES_NOT_FOLLOW);
    }

    @Test
    void onlyProducersOlderThanARebornTopicMayStartAnywhere() {
        firstNewProducerId = 2;

        assertThat(send(2, 0, 40, 1)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(send(1, 0, 40, 1)).isEqualTo(new Fresh(0));
    }

    @Test
    void aCheckpointAndItsChangesRememberProducersAndTheirExpiry() {
        send(1, 0, 0, 1);
        commit();
        JournalState restored = JournalState.decode(state.takeChanges());
        expireAllProducers();
        send(2, 0, 0, 1);
        commit();

        restored.applyChanges(ByteBuffer.wrap(state.takeChanges()));

        assertThat(restored.encode()).isEqualTo(state.encode());
        assertThat(Producers.of(restored).size()).isEqualTo(1);
    }

    @Test
    void aProducerMayStartAnywhereOnlyOnceItHasGoneBack() {
        firstNewProducerId = 100;
        hasGoneBack = false;
        assertThat(send(7, 0, 40, 1)).isEqualTo(Refusal.DOES_NOT_FOLLOW);

        hasGoneBack = true;

        assertThat(send(7, 0, 40, 1)).isEqualTo(new Fresh(0));
    }

    @Test
    void aTrimThatDoesNotSayWhichLimitItAppliedStandsForNone() {
        send(1, 0, 0, 1);
        commit();
        Partition orders = requireNonNull(state.partition(ORDERS));

        applyAt(1000, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 0, 0, 0, 0, orders.bytesEver(), 0))));

        assertThat(orders.isWorthTrimmingTo(1)).isTrue();
    }

    @Test
    void anIdlePartitionKeepsNothingOfEvictedProducersOnceTheirMessagesAreDeletedADayLater() {
        send(1, 0, 0, 1);
        send(2, 0, 0, 1);
        send(3, 0, 0, 1);
        commit();
        forgetAllAt(0);
        Partition archive = requireNonNull(state.partition(PieceIds.archiveOf(ORDERS)));

        applyAt(1000, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 2, 0, 0, 0))));
        assertThat(ProducerArchives.dueMillis(state, archive, 1000)).isEqualTo(Long.MAX_VALUE);
        applyAt(1000, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 3, 0, 0, 0))));
        assertThat(Producers.of(state).forgottenBy(ORDERS).ranges()).hasSize(1);
        assertThat(ProducerArchives.dueMillis(state, archive, 1000)).isEqualTo(ProducerEviction.LIFETIME_MILLIS);

        assertThat(ProducerArchives.trimOf(state, archive, ProducerEviction.LIFETIME_MILLIS))
                .isNull();
        applyAt(ProducerEviction.LIFETIME_MILLIS, new Payload.DeletePartitions(List.of(archive.id())));
        assertThat(Producers.of(state).forgottenBy(ORDERS).ranges()).isEmpty();
    }

    @Test
    void aProducerWhoseBatchFollowsTheEntryThatForgetsItKeepsItsRun() {
        send(1, 0, 0, 3);
        commit();
        entriesThatForgetAll(0).forEach(this::append);

        send(1, 0, 3, 1);
        commit();
        failOver();

        assertThat(send(1, 0, 0, 3)).isEqualTo(new Repeat(0));
    }

    @Test
    void aLateRetryWithNewTimesIsLookedFor() {
        style = new RetryStyle(true, RetryStyle.NO_FINGERPRINT, false, false, false);
        send(1, 0, 0, 3);
        expireAllProducers();

        byte[] retry = ByteBuffer.wrap(batch(1, 0, 0, 3)).putLong(35, 1000).array();

        assertThat(leader.judge(ORDERS, new BatchBytes(retry), 0, sender()))
                .isInstanceOf(Sequencer.MayBeForgotten.class);
    }

    @Test
    void aRestampedRetryIsToldByItsMessagesThoughItIsCompressedAndItsOriginalIsDeleted() {
        sendAsKafkajs("paid", 0, 2, false);
        assertThat(sendAsKafkajs("paid", 0, 2, false)).isEqualTo(new Repeat(0));
        commit();
        applyAt(0, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 2, 0, 0, 0))));
        failOver();

        assertThat(sendAsKafkajs("paid", 0, 2, false)).isEqualTo(new Repeat(0));
        assertThat(sendAsKafkajs("owed", 0, 2, false)).isEqualTo(new Fresh(2));
    }

    @Test
    void aFingerprintOutlastsACheckpointBetweenItAndItsBatch() {
        sendAsKafkajs("paid", 0, 2, false);
        state.apply(uncommitted.remove());
        state = JournalState.decode(state.encode());
        commit();
        failOver();

        assertThat(sendAsKafkajs("paid", 0, 2, false)).isEqualTo(new Repeat(0));
    }

    @Test
    void aFingerprintWhoseBatchWasLostIsNotGivenToTheNextLeadersBatch() {
        sendAsKafkajs("paid", 0, 2, false);
        state.apply(uncommitted.remove());
        failOver();
        applyAt(0, new Payload.EpochStart());
        style = RetryStyle.SAME_BYTES;
        send(2, 0, 0, 2);
        commit();

        assertThat(send(2, 0, 0, 2)).isEqualTo(new Repeat(0));
    }

    @Test
    void otherMessagesUnderTheLatestSequenceWaitUntilItsBatchHasBeenSentAgainOrPatienceEnds() {
        sendAsKafkajs("first", 0, 2, true);

        assertThat(sendAsKafkajs("fewer", 0, 1, true)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(sendAsKafkajs("as many", 0, 2, true)).isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(sendAsKafkajs("first", 0, 2, true)).isEqualTo(new Repeat(0));
        assertThat(sendAsKafkajs("fewer", 2, 1, true)).isEqualTo(new Fresh(2));
        assertThat(sendAsKafkajs("as many", 2, 2, false)).isEqualTo(new Fresh(3));
    }

    @Test
    void afterARestoreAnOldProducerWithoutARowMustBeginWithANewerMessage() {
        restoreFromABackup();

        assertThat(mayBeStored(2, 0, 3, 3)).isTrue();
        assertThat(mayBeStored(2, 1, 3, 9))
                .as("sent again with fresh ones behind")
                .isTrue();
        assertThat(mayBeStored(2, 0, 4, 9)).isFalse();
        assertThat(mayBeStored(FIRST_ID_AFTER_RESTORE, 0, 3, 3)).isFalse();
        assertThat(mayBeStored(-1, -1, 3, 3)).isFalse();
    }

    @Test
    void aRestoredRowAnswersForItsOwnEpochOnlyUntilItsProducerHasWrittenAgain() {
        restoreFromABackup();

        assertThat(mayBeStored(1, 0, 3, 3)).isFalse();
        assertThat(mayBeStored(1, 1, 3, 3)).isTrue();

        send(1, 0, 5, 1);
        assertThat(mayBeStored(1, 1, 3, 3)).isFalse();
    }

    @Test
    void theDoubtEndsOnceTheRestoredMessagesAreGoneAndADayHasPassed() {
        restoreFromABackup();
        applyAt(ProducerEviction.LIFETIME_MILLIS, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 3, 0, 0, 0))));
        assertThat(mayBeStored(2, 0, 3, 3)).isTrue();

        applyAt(ProducerEviction.LIFETIME_MILLIS, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 5, 0, 0, 0))));

        assertThat(mayBeStored(2, 0, 3, 3)).isFalse();
        assertThat(Producers.of(state).forgottenBy(ORDERS).restored()).isEmpty();
    }

    @Test
    void aTransactionThatBeganAfterAGivenUpArchivesMessagesRepeatsNoneOfThem() {
        send(2, 0, 0, 3);
        commit();
        var givenUp = new ProducerArchiveRange.Producers(1, 1, 9, 3, 0);
        var sender = new Sequencer.Sender(true, style, false, new Sequencer.Recalled(null, true, List.of(givenUp)));
        var retry = new BatchBytes(batch(1, 0, 0, 1));

        assertThat(leader.mayBeStored(ORDERS, retry, sender, 0, 2)).isTrue();
        assertThat(leader.mayBeStored(ORDERS, retry, sender, 0, 3)).isFalse();
    }

    @Test
    void anArchivedRowFromBeforeALossAllowsAGapButNoStepBackAndIsNotRestored() {
        send(1, 0, 0, 3);
        commit();
        var row = requireNonNull(Producers.of(state).table().get(new ProducerKey(ORDERS, 1)))
                .toHandOff(1, 0);
        expireAllProducers();
        var sender = new Sequencer.Sender(true, style, false, new Sequencer.Recalled(row, true));
        var losses = new Sequencer.Losses(2, false);

        assertThat(leader.judgeGap(ORDERS, new BatchBytes(batch(1, 0, 5, 1)), sender, new Sequencer.Losses(0, false)))
                .isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(leader.judgeGap(ORDERS, new BatchBytes(batch(1, 0, 2, 2)), sender, losses))
                .isEqualTo(Refusal.DOES_NOT_FOLLOW);
        assertThat(leader.judgeGap(ORDERS, new BatchBytes(batch(1, 0, 5, 1)), sender, losses))
                .isEqualTo(new Fresh(3));
        assertThat(leader.judgeGap(ORDERS, new BatchBytes(batch(1, 1, 2, 1)), sender, losses))
                .isEqualTo(new Fresh(3));
        assertThat(leader.restorationFor(ORDERS, new BatchBytes(batch(1, 0, 5, 1)), sender, false))
                .isNull();
        assertThat(leader.restorationFor(ORDERS, new BatchBytes(batch(1, 0, 3, 1)), sender, false))
                .isNotNull();
    }

    /** Three hundred producers every ten minutes for ten days, whose messages are deleted at once. */
    @Test
    void anArchiveLevelsOffThoughProducersKeepComing() {
        long most = 0;
        for (int round = 0; round < 1440; round++) {
            long now = round * 600_000L;
            for (int i = 0; i < 300; i++) {
                byte[] bytes = batch(round * 300L + i, 0, 0, 1);
                new BatchBytes(bytes).stamp(state.nextOffset(ORDERS), 1);
                applyAt(now, new Payload.Batch(ORDERS, new BatchBytes(bytes)));
            }
            forgetAllAt(now);
            applyAt(now, new Payload.Trims(List.of(new Payload.Trim(ORDERS, state.nextOffset(ORDERS), 0, 0, 0))));
            Partition archive = requireNonNull(state.partition(PieceIds.archiveOf(ORDERS)));
            if (ProducerArchives.dueMillis(state, archive, now) <= now) {
                applyAt(now, new Payload.Trims(List.of(requireNonNull(ProducerArchives.trimOf(state, archive, now)))));
            }
            long rows = archive.nextOffset() - archive.startOffset();
            assertThat(rows).isGreaterThanOrEqualTo(300L * Math.min(round + 1, 144));
            assertThat(Producers.of(state).forgottenBy(ORDERS).ranges())
                    .hasSizeLessThanOrEqualTo(ProducerArchiveRanges.MAX_PER_ARCHIVE);
            most = Math.max(most, rows);
        }

        assertThat(most).as("rows, of which a day has 43,200").isLessThan(3 * 43_200);
    }

    private List<Payload> entriesThatForgetAll(long millis) {
        return ProducerArchives.toForget(
                state,
                ProducerEviction.ofSilent(Producers.of(state).table(), Long.MAX_VALUE),
                new ProducerArchives.Place(0, state.position(), millis),
                _ -> false);
    }

    private void forgetAllAt(long millis) {
        entriesThatForgetAll(millis).forEach(payload -> applyAt(millis, payload));
    }

    private Entry append(Payload payload) {
        uncommitted.add(new Entry(state.position() + uncommitted.size(), 1, 0, payload));
        return uncommitted.getLast();
    }

    private boolean mayBeStored(long producer, int epoch, long firstTimestamp, long lastTimestamp) {
        byte[] bytes = ByteBuffer.wrap(batch(producer, epoch, 0, 2))
                .putLong(27, firstTimestamp)
                .putLong(35, lastTimestamp)
                .array();
        return leader.mayBeStored(ORDERS, new BatchBytes(bytes), sender(), FIRST_ID_AFTER_RESTORE, 0);
    }

    /** Producer 1 has a row, and the messages' timestamps go up to 3. */
    private void restoreFromABackup() {
        send(1, 0, 0, 3);
        send(1, 0, 3, 2);
        commit();
        Partition piece = requireNonNull(state.partition(ORDERS));
        List<Section> sections = state.sectionsForBackup(LongSet.of(ORDERS), 0).getOrDefault(ORDERS, List.of());
        var saved = new SavedPiece(
                ORDERS, piece.bornMillis(), piece.piece(), piece.asSealedPiece(0), piece.bytesEver(), sections);
        state = new JournalState();
        applyAt(0, new Payload.RestorePieces(List.of(SavedProducers.asRestored(saved))));
        failOver();
    }

    private void applyAt(long millis, Payload payload) {
        state.apply(new Entry(state.position(), 1, millis, payload));
    }

    private Sequencer.Sender sender() {
        return new Sequencer.Sender(hasGoneBack, style, false, null);
    }

    /** With a checksum of its own, as if its times had moved unevenly. */
    private Sequencer.Verdict sendAsKafkajs(String messages, int sequence, int count, boolean waitsForOriginal) {
        style = new RetryStyle(true, messages.hashCode(), true, waitsForOriginal, true);
        return send(ByteBuffer.wrap(batch(1, 0, sequence, count))
                .putInt(17, ++tries)
                .put(22, GZIP)
                .array());
    }

    private Sequencer.Verdict send(long producer, int epoch, int sequence, int count) {
        return send(batch(producer, epoch, sequence, count));
    }

    private Sequencer.Verdict send(byte[] bytes) {
        Sequencer.Verdict verdict = leader.judge(ORDERS, new BatchBytes(bytes), firstNewProducerId, sender());
        if (verdict instanceof Fresh(long offset)) {
            new BatchBytes(bytes).stamp(offset, 1);
            boolean isForgetting =
                    uncommitted.stream().anyMatch(each -> each.payload() instanceof ProducerEntry.ExpireProducers);
            if (leader.restorationFor(ORDERS, new BatchBytes(bytes), sender(), isForgetting)
                    instanceof ProducerEntry.RestoreProducer row) {
                leader.appended(append(row), row);
            }
            if (style.fingerprint() != RetryStyle.NO_FINGERPRINT) {
                append(new ProducerEntry.NextFingerprint(style.fingerprint()));
            }
            var batch = new Payload.Batch(ORDERS, new BatchBytes(bytes));
            leader.appended(append(batch), batch, style.fingerprint());
        }
        return verdict;
    }

    private void commit() {
        for (Entry entry = uncommitted.poll(); entry != null; entry = uncommitted.poll()) {
            state.apply(entry);
            if (entry.payload() instanceof Payload.Batch batch) {
                leader.committed(entry, batch);
            }
        }
    }

    private void expireAllProducers() {
        commit();
        forgetAllAt(ProducerEviction.LIFETIME_MILLIS);
        assertThat(Producers.of(state).table().size()).isZero();
    }

    private void failOver() {
        uncommitted.clear();
        state = JournalState.decode(state.encode());
        leader = new Sequencer(state);
    }

    private static byte[] batch(long producer, int epoch, int sequence, int count) {
        return ByteBuffer.allocate(BatchBytes.HEADER_BYTES)
                .putInt(23, count - 1)
                .putLong(35, sequence) // Later batches are younger.
                .putLong(43, producer)
                .putShort(51, (short) epoch)
                .putInt(53, sequence)
                .array();
    }
}
