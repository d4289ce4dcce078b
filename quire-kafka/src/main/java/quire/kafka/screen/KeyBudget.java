package quire.kafka.screen;

/** What one step of a thread may spend on filling hash tables, for each way in which they may be keyed. */
record KeyBudget(Probing byIndex, Probing byMergedIndex, Probing byName, Probing byWholeKey) {
    private static final int INDEX_CROWDING = 2;
    /** Numbered names have hashes in dense runs, which at some sizes of table fall on top of each other. */
    private static final int NAME_CROWDING = 100;

    /** @param partitions how many the caller may have, or {@link Long#MAX_VALUE} */
    static KeyBudget of(int items, long partitions) {
        return new KeyBudget(
                new Probing(items, partitions, INDEX_CROWDING),
                new Probing(items, partitions, INDEX_CROWDING),
                new Probing(items, partitions, NAME_CROWDING),
                new Probing(items, partitions, NAME_CROWDING));
    }
}
