package quire.broker.replica;

import quire.model.Catalog;
import quire.model.OffsetRange;
import quire.model.Topic;
import quire.storage.Store;

/** Whatever gives up intact messages after an accepted loss asks here first, and again until the answer is yes. */
public final class Salvage {
    private final Store store;
    private final Catalog catalog;

    public Salvage(Store store, Catalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    /** Whether an operator could still read what this node holds of the range, were it dropped now. If not, sees to that. */
    public boolean isSetAside(int journal, OffsetRange range) {
        long id = range.partitionId();
        String name = catalog.topicOfPartition(id) instanceof Topic topic
                ? topic.name() + "-" + topic.indexOf(id)
                : "a partition of topic number " + Topic.numberOf(id);
        return store.setAside(journal, range, name);
    }

    public boolean isSetAside(int journal, long pieceId) {
        return isSetAside(journal, new OffsetRange(pieceId, 0, Long.MAX_VALUE));
    }
}
