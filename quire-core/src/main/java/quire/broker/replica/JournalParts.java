package quire.broker.replica;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.model.JournalMessage;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.ControlLog;
import quire.spi.JournalPart;

/** The features' parts in one replica. Each event goes to all of them, in the order in which the features are listed. */
public final class JournalParts implements JournalPart {
    private JournalPart[] all = {};

    public void add(JournalPart part) {
        all = Arrays.copyOf(all, all.length + 1);
        all[all.length - 1] = part;
    }

    /** For a part that every journal has. */
    public <P extends JournalPart> P get(Class<P> type) {
        return Objects.requireNonNull(find(type));
    }

    public <P extends JournalPart> @Nullable P find(Class<P> type) {
        for (JournalPart part : all) {
            if (type.isInstance(part)) {
                return type.cast(part);
            }
        }
        return null;
    }

    @Override
    public void onApplied(Entry entry) {
        for (JournalPart part : all) {
            part.onApplied(entry);
        }
    }

    @Override
    public void onStateReplaced() {
        for (JournalPart part : all) {
            part.onStateReplaced();
        }
    }

    @Override
    public void onLeadershipStarted(ControlLog log) {
        for (JournalPart part : all) {
            part.onLeadershipStarted(log);
        }
    }

    @Override
    public void onLeadershipEnded() {
        for (JournalPart part : all) {
            part.onLeadershipEnded();
        }
    }

    @Override
    public void onLeaderTurn(ControlLog log) {
        for (JournalPart part : all) {
            part.onLeaderTurn(log);
        }
    }

    @Override
    public void onCrowdedOut(Route route) {
        for (JournalPart part : all) {
            part.onCrowdedOut(route);
        }
    }

    @Override
    public void beforeBatch(Topic topic, long pieceId, ControlLog log) {
        for (JournalPart part : all) {
            part.beforeBatch(topic, pieceId, log);
        }
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        for (JournalPart part : all) {
            part.receive(from, message, log);
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        for (JournalPart part : all) {
            part.tick(log);
        }
    }

    @Override
    public boolean hasRunningWaits() {
        return Arrays.stream(all).anyMatch(JournalPart::hasRunningWaits);
    }

    @Override
    public void onRoutedHere(Route route) {
        for (JournalPart part : all) {
            part.onRoutedHere(route);
        }
    }

    @Override
    public void onRoutedAway(Route route, boolean isLeading) {
        for (JournalPart part : all) {
            part.onRoutedAway(route, isLeading);
        }
    }

    @Override
    public CompletableFuture<Boolean> beforeMove(long pieceId, Leaving how) {
        return allAgree(part -> part.beforeMove(pieceId, how));
    }

    @Override
    public CompletableFuture<Boolean> beforeHandover(Leaving how) {
        return allAgree(part -> part.beforeHandover(how));
    }

    @Override
    public boolean isHeldUpByStop() {
        return Arrays.stream(all).anyMatch(JournalPart::isHeldUpByStop);
    }

    @Override
    public void beforeSeal(long pieceId) {
        for (JournalPart part : all) {
            part.beforeSeal(pieceId);
        }
    }

    private CompletableFuture<Boolean> allAgree(Function<JournalPart, CompletableFuture<Boolean>> question) {
        return Arrays.stream(all)
                .map(question)
                .reduce(
                        WatchedFuture.completedFuture(true),
                        (soFar, next) -> soFar.thenCombine(next, Boolean::logicalAnd));
    }
}
