package quire.storage;

/** The parts of an open store that most others need. */
record StoreParts(
        StoreConfig config,
        Disk disk,
        StoreThreads threads,
        Supervisor supervisor,
        StoreCounters counters,
        DataFiles files,
        LogCache cache,
        RunIndex index,
        Liveness liveness,
        Trash trash,
        SpareSegments spares,
        Doubts doubts) {}
