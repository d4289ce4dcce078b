package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.controller.recovery.Fork;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.OffsetGaps;

/** Writes, moves and trims at random. Then any of the journals, and perhaps the metadata, each go back to some earlier time. */
class RandomLossesTest {
    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("random.losses.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void thePartitionKeepsEveryMessageThatSurvivesAndUsesNoOffsetTwice(long seed) {
        Story story = new Story(seed);
        for (int loss = 0; loss < 3; loss++) {
            story.live();
            story.lose();
            story.check();
        }
    }

    private static final class Story extends LossStory {
        private record Written(String text, int journal, int step) {}

        private final Random random;
        private final List<Integer> journals = List.of(a, b, c);
        private final NavigableMap<Long, Written> written = new TreeMap<>();
        private final Map<Integer, Backup> backups = new TreeMap<>();
        private final Map<Integer, Integer> backupSteps = new TreeMap<>();
        private Runnable rollBack = () -> {};
        private long start;
        private int step;
        private int highestEpoch;

        Story(long seed) {
            super(seed);
            random = new Random(seed * 0x9E3779B97F4A7C15L);
        }

        void live() {
            backups.clear();
            backupSteps.clear();
            rollBack = cluster.backUpControllers();
            for (int steps = random.nextInt(5, 25); steps > 0; steps--) {
                step++;
                switch (random.nextInt(10)) {
                    case 0, 1, 2 -> orders.moveTo(anyJournal());
                    case 3 -> trim();
                    case 4 -> keep(backUp(anyJournal()), step);
                    case 5 -> rollBack = cluster.backUpControllers();
                    default -> writeOne();
                }
            }
            if (random.nextInt(3) == 0) {
                cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
                orders.routeTo(anyJournal());
            }
            highestEpoch = clientEpoch();
        }

        private void keep(Backup backup, int atStep) {
            backups.put(backup.journal(), backup);
            backupSteps.put(backup.journal(), atStep);
        }

        private void writeOne() {
            String text = "step " + step;
            written.put(orders.produce(text).awaitAcknowledged(), new Written(text, orders.journal(), step));
        }

        private void trim() {
            if (!written.isEmpty()) {
                // At a message, after one, or in a gap.
                long end = written.lastKey() + 1;
                long anywhere = random.nextLong(start, end + 1);
                start = random.nextBoolean()
                        ? anywhere
                        : Math.clamp(
                                List.copyOf(written.keySet()).get(random.nextInt(written.size())) + random.nextInt(2),
                                start,
                                end);
                deleteBefore(start);
            }
        }

        void lose() {
            if (random.nextBoolean()) {
                keep(nothingOf(anyJournal()), 0);
            }
            spoil(backups.values().toArray(Backup[]::new));
            boolean losesMetadata = random.nextInt(3) == 0;
            if (losesMetadata) {
                cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.PieceReport);
            }
            for (int journal : backups.keySet()) {
                accept(journal);
                cluster.runFor(ofMillis(random.nextInt(1000)));
            }
            cluster.runUntil(
                    () -> journals.stream()
                            .allMatch(journal -> row(journal).inSync().size() == 3
                                    && row(journal).inSync().stream().allMatch(cluster.topology()::isRunning)),
                    ofSeconds(20));
            if (losesMetadata) {
                rollBack.run();
                cluster.acceptLossInQuorum();
            }
            for (int faults = random.nextInt(4); faults > 0; faults--) {
                cluster.heal();
                cluster.runFor(ofMillis(random.nextInt(3000)));
                cluster.node(random.nextInt(9)).restart();
            }
            if (losesMetadata && !backups.isEmpty()) {
                cluster.healAndAwaitForks().forEach(this::keepTheSideThatGivesUpOnlyDeletedMessages);
            }
            settle();
        }

        /** An old disk may bring back a piece whose messages were deleted, and after lost metadata that looks like a fork. */
        private void keepTheSideThatGivesUpOnlyDeletedMessages(Fork fork) {
            cluster.keep(
                    fork,
                    fork.sides().stream()
                            .filter(side -> side.givesUp().stream()
                                    .allMatch(piece -> piece.endOffset() <= Math.max(start, piece.startOffset())))
                            .findFirst()
                            .orElseThrow(() -> new AssertionError("every side loses messages: " + fork)));
        }

        void check() {
            NavigableMap<Long, String> read = orders.consumeAllByOffset();
            read.forEach((offset, text) ->
                    assertThat(written.get(offset)).extracting(Written::text).isEqualTo(text));
            assertThat(clientEpoch()).isGreaterThanOrEqualTo(highestEpoch);
            assertThat(read.values())
                    .containsAll(written.tailMap(start).values().stream()
                            .filter(each -> !isLost(each))
                            .map(Written::text)
                            .toList());

            long highest = written.isEmpty() ? -1 : written.lastKey();
            written.keySet().retainAll(read.keySet());
            step++;
            writeOne();
            assertThat(written.lastKey()).isGreaterThan(highest);
            assertThat(orders.consumeAllByOffset().keySet()).isEqualTo(written.keySet());
            assertThat(new OffsetGaps(orders.gaps()).countOutside(startOffset(), written.lastKey() + 1))
                    .as("every offset holds a message, or lies in a recorded gap")
                    .isEqualTo(written.size());
            start = startOffset();
        }

        private boolean isLost(Written message) {
            return message.step() > backupSteps.getOrDefault(message.journal(), Integer.MAX_VALUE);
        }

        private int anyJournal() {
            return journals.get(random.nextInt(journals.size()));
        }
    }
}
