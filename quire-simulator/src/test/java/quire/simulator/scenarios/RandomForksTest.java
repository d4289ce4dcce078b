package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.controller.recovery.Fork;
import quire.feature.moves.protocol.MoveMessage;
import quire.simulator.SimulatedNode;

/** A partition is written, moved and trimmed at random in two histories. The operator keeps any side, while nodes restart. */
class RandomForksTest {
    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("random.forks.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMessageIsKeptOrWasShownAndIsSetAside(long seed) {
        Story story = new Story(seed);
        story.fork();
        story.recover();
        story.check();
    }

    private static final class Story extends LossStory {
        private record Written(String text, int journal, long offset) {}

        private final Random random;

        /** Those that nobody has deleted, and that no old disk has replaced. */
        private final List<Written> surviving = new ArrayList<>();

        /** In either history. An old disk may bring one back, and it stays deleted if the side that deleted it is kept. */
        private final List<Written> deleted = new ArrayList<>();

        private final List<Fork.Extent> shown = new ArrayList<>();
        private int writes;
        private long highestOffset = -1;

        Story(long seed) {
            super(seed);
            random = new Random(seed * 0x9E3779B97F4A7C15L);
        }

        void fork() {
            List<Written> shared = live(List.of(), List.of(a, b, c));
            orders.moveTo(random.nextBoolean() ? a : c);
            Runnable goOnUnawares = backUpControllersWithTheStoresOf(a, c);
            List<Written> before = List.copyOf(surviving);

            IntStream.range(0, 3).forEach(_ -> cluster.addNode());
            cluster.healAndSettle();
            cluster.createPartition("other.later");
            cluster.healAndSettle();
            int added = cluster.topology().journals().getLast().id();
            assertThat(added).isNotIn(a, b, c);
            live(shared, List.of(a, b, c, added, added));
            perhapsStopInAMove(b);
            goOnUnawares.run();
            surviving.removeIf(each -> each.journal() == a || each.journal() == c);
            before.stream().filter(each -> each.journal() != b).forEach(surviving::add);

            live(shared, List.of(a, c));
            perhapsStopInAMove(random.nextBoolean() ? a : c);
        }

        /** Returns the messages of this history. */
        private List<Written> live(List<Written> earlier, List<Integer> journals) {
            List<Written> history = new ArrayList<>(earlier);
            for (int steps = random.nextInt(10); steps > 0; steps--) {
                switch (random.nextInt(7)) {
                    case 0, 1, 2 -> orders.moveTo(journals.get(random.nextInt(journals.size())));
                    case 3 -> trim(history, journals);
                    default -> history.add(writeOne());
                }
            }
            return history;
        }

        private Written writeOne() {
            String text = "message " + writes++ + ".";
            long offset = orders.produce(text).awaitAcknowledged();
            highestOffset = Math.max(highestOffset, offset);
            surviving.add(new Written(text, orders.journal(), offset));
            return surviving.getLast();
        }

        private void trim(List<Written> history, List<Integer> running) {
            if (!history.isEmpty() && history.stream().allMatch(each -> running.contains(each.journal()))) {
                List<Written> oldest = history.subList(0, random.nextInt(history.size()) + 1);
                deleteBefore(oldest.getLast().offset() + 1);
                surviving.removeAll(oldest);
                deleted.addAll(oldest);
                oldest.clear();
            }
        }

        private void perhapsStopInAMove(int journal) {
            if (random.nextInt(3) == 0 && journal != orders.journal()) {
                cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
                orders.routeTo(journal);
                cluster.runFor(ofSeconds(1));
                cluster.nodes().forEach(SimulatedNode::kill);
                cluster.network().heal();
            }
        }

        void recover() {
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.acceptLossInQuorum();
            for (List<Fork> forks; !(forks = cluster.healAndAwaitForks()).isEmpty(); ) {
                cluster.runFor(ofMillis(random.nextInt(10_000)));
                Fork fork = forks.getFirst();
                Fork.Side side = fork.sides().get(random.nextInt(fork.sides().size()));
                shown.addAll(side.givesUp());
                cluster.keep(fork, side);
                cluster.runFor(ofMillis(random.nextInt(1500)));
                if (random.nextBoolean()) {
                    (random.nextBoolean() ? cluster.activeController() : cluster.node(random.nextInt(12))).restart();
                }
            }
            settle();
        }

        void check() {
            NavigableMap<Long, String> read = orders.consumeAllByOffset();
            for (Written message : surviving) {
                if (!message.text().equals(read.get(message.offset()))
                        && !(deleted.contains(message) && message.offset() < orders.startOffset())) {
                    assertThat(shown)
                            .as("what the operator was shown of %s", message)
                            .anyMatch(piece -> piece.journal() == message.journal()
                                    && piece.startOffset() <= message.offset()
                                    && message.offset() < piece.endOffset());
                    assertThat(isSetAside(message.text()))
                            .as("%s is set aside", message)
                            .isTrue();
                }
            }
            long highest = highestOffset;
            assertThat(writeOne().offset()).isGreaterThan(highest);
        }
    }
}
