package quire.broker.metadata;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Ticks;
import quire.model.metadata.Member;
import quire.protocol.ControlMessage;

/** Keeps what the controllers have said against this process, and which other processes have been turned away, for the operator to see. */
public final class RegistrationNotices {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationNotices.class);

    private static final int MOST_FOREIGNERS = 8;
    private static final String SEE_RUNBOOK = "; see \"Lost metadata\" in the runbook";

    private final Member self;
    private final Consumer<String> stop;
    private final Notice rejection = new Notice(2 * Ticks.PER_SECOND);
    private final Notice duplicate = new Notice(30 * Ticks.PER_SECOND);
    private final Map<Integer, Notice> foreigners = new TreeMap<>();

    /** Logged once, and shown until it hasn't been repeated for a while. */
    private static final class Notice {
        private final int lifeTicks;
        private String text = "";
        private int ticksLeft;

        Notice(int lifeTicks) {
            this.lifeTicks = lifeTicks;
        }

        /** Returns whether it is news. */
        boolean post(String newText) {
            boolean isNews = ticksLeft == 0 || !newText.equals(text);
            text = newText;
            ticksLeft = lifeTicks;
            return isNews;
        }

        void tick() {
            ticksLeft = Math.max(0, ticksLeft - 1);
        }

        List<String> shown() {
            return ticksLeft > 0 ? List.of(text) : List.of();
        }
    }

    public RegistrationNotices(Member self, Consumer<String> stop) {
        this.self = self;
        this.stop = stop;
    }

    public void onRejection(ControlMessage.Rejection message) {
        if (!message.of().equals(self)) {
            return;
        }
        if (message.fatal()) {
            stop.accept(message.reason());
        } else {
            onWait(message.reason());
        }
    }

    public void onWait(String reason) {
        if (rejection.post(reason)) {
            LOG.warn("This node waits, because {}", reason);
        }
    }

    public void onDuplicate(ControlMessage.IdClaimed claim) {
        if (duplicate.post("has a duplicate: a second process with its id, at " + claim.address() + ", was refused")) {
            LOG.warn(
                    "A second process with this node's id, {}, has started at {}, and is refused",
                    self.node(),
                    claim.address());
        }
    }

    public void onForeignCaller(int node) {
        warnOf(
                node,
                "is called by node " + node + ", whose disk belongs to another cluster. Keep that disk, and check"
                        + " that the controllers have their own");
    }

    /** @param controllers those of that node which haven't joined this node's era */
    public void onKeptOut(int node, List<Integer> controllers) {
        warnOf(
                node,
                "keeps node " + node + " out, since a loss of metadata was accepted without its controllers "
                        + controllers + ", which may still be at work" + SEE_RUNBOOK);
    }

    public void onKeptOutBy(int node) {
        warnOf(
                node,
                "stays apart from node " + node
                        + ", where a loss of metadata was accepted without this node's controllers" + SEE_RUNBOOK);
    }

    private void warnOf(int node, String text) {
        if (foreigners.size() >= MOST_FOREIGNERS && !foreigners.containsKey(node)) {
            return;
        }
        if (foreigners
                .computeIfAbsent(node, _ -> new Notice(30 * Ticks.PER_SECOND))
                .post(text)) {
            LOG.warn("This node {}", text);
        }
    }

    public void tick() {
        foreigners.values().forEach(Notice::tick);
        foreigners.values().removeIf(notice -> notice.shown().isEmpty());
        rejection.tick();
        duplicate.tick();
    }

    public List<String> rejections() {
        return rejection.shown();
    }

    public List<String> warnings() {
        return Stream.concat(Stream.of(duplicate), foreigners.values().stream())
                .flatMap(notice -> notice.shown().stream())
                .toList();
    }
}
