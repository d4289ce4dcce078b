package quire.feature.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.feature.retention.TrimMessage.TrimLocation;
import quire.feature.retention.TrimMessage.TrimQuery;
import quire.feature.retention.TrimMessage.TrimsLocated;
import quire.model.FairQueue;
import quire.model.Network;
import quire.model.WatchedFuture;

/**
 * This node's searches for where to trim sealed pieces. Tenants take turns, and the maintenance thread gets a few searches at
 * a time, so one tenant's DeleteRecords holds up neither another's nor that thread's other work.
 */
final class TrimSearches {
    private static final int PER_ROUND = 32;
    private static final int MAX_OF_THE_BUCKET = 1024;

    interface Search {
        /** Blocks on the disk. Null if the piece has gone. */
        @Nullable
        TrimLocation run() throws IOException;
    }

    /** Where the answer goes. */
    record Asker(int node, int journal, long askedAtMillis) {}

    /** Retention and DeleteRecords ask different things of one piece. */
    private record Subject(long partitionId, int number, boolean isForRetention) {}

    private record Job(Asker asker, Search search) {}

    private final Network network;
    private final Executor maintenance;
    private final Executor engine;
    private final FairQueue<Subject> turns = new FairQueue<>();

    /** A question that is asked again takes the place of the one that waits, so none pile up behind a slow disk. */
    private final Map<Subject, Job> waiting = new HashMap<>();

    private final Set<Subject> withTheBucket = new HashSet<>();
    private boolean isSearching;

    TrimSearches(Network network, Executor maintenance, Executor engine) {
        this.network = network;
        this.maintenance = maintenance;
        this.engine = engine;
    }

    void add(String tenant, TrimQuery query, Asker asker, Search search) {
        var subject = new Subject(query.partitionId(), query.number(), query.isForRetention());
        if (waiting.put(subject, new Job(asker, search)) == null) {
            turns.add(tenant, subject, 1);
        }
    }

    /** The bucket's reader gives tenants their turns. A question that is dropped here, or that fails, will come again. */
    void addForBucket(TrimQuery query, Asker asker, Supplier<CompletableFuture<Optional<TrimLocation>>> search) {
        var subject = new Subject(query.partitionId(), query.number(), query.isForRetention());
        if (withTheBucket.size() < MAX_OF_THE_BUCKET && withTheBucket.add(subject)) {
            search.get()
                    .exceptionally(_ -> Optional.empty())
                    .thenAcceptAsync(
                            found -> {
                                withTheBucket.remove(subject);
                                found.ifPresent(location -> answer(asker, List.of(location)));
                            },
                            engine);
        }
    }

    private void answer(Asker asker, List<TrimLocation> locations) {
        network.send(asker.node(), new TrimsLocated(asker.journal(), asker.askedAtMillis(), locations));
    }

    void start() {
        if (isSearching || turns.isEmpty()) {
            return;
        }
        List<Job> round = new ArrayList<>();
        while (round.size() < PER_ROUND && turns.poll(_ -> true) instanceof Subject next) {
            round.add(waiting.remove(next));
        }
        isSearching = true;
        WatchedFuture.supplyAsync(() -> search(round), maintenance)
                .whenCompleteAsync((found, _) -> finish(found == null ? Map.of() : found), engine);
    }

    private static Map<Asker, List<TrimLocation>> search(List<Job> round) {
        Map<Asker, List<TrimLocation>> found = new LinkedHashMap<>();
        for (Job job : round) {
            try {
                if (job.search().run() instanceof TrimLocation location) {
                    found.computeIfAbsent(job.asker(), _ -> new ArrayList<>()).add(location);
                }
            } catch (IOException damaged) {
                // The store has reported it for repair, and the question will come again.
            }
        }
        return found;
    }

    private void finish(Map<Asker, List<TrimLocation>> found) {
        found.forEach(this::answer);
        isSearching = false;
        start();
    }
}
