package quire.groups.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.model.metadata.Topic;

/** Which shards each group journal holds. That never changes, so what is done for a journal needn't visit all the shards. */
public final class ShardLayout {
    private final Map<Integer, List<Integer>> shardsByJournal;

    public ShardLayout(Topic shards) {
        shardsByJournal = IntStream.range(0, shards.partitionCount())
                .boxed()
                .collect(Collectors.groupingBy(shards::birthJournal, TreeMap::new, Collectors.toList()));
    }

    public Set<Integer> journals() {
        return shardsByJournal.keySet();
    }

    public List<Integer> shardsIn(int journal) {
        return shardsByJournal.getOrDefault(journal, List.of());
    }
}
