package quire.storage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects a data file's index entries in any order, packed into arrays so that they cost the collector little. */
final class EntryList {
    private static final int FIELDS = 8;
    private static final int PAGE_ENTRIES = 256;

    private final List<long[]> pages = new ArrayList<>();
    private int size;

    int size() {
        return size;
    }

    void add(IndexEntry entry) {
        if (size % PAGE_ENTRIES == 0) {
            pages.add(new long[PAGE_ENTRIES * FIELDS]);
        }
        long[] page = pages.getLast();
        int at = size++ % PAGE_ENTRIES * FIELDS;
        page[at] = (long) entry.replica() << 32 | entry.origin();
        page[at + 1] = entry.partitionId();
        page[at + 2] = entry.endOffset();
        page[at + 3] = (long) entry.recordCount() << 32 | entry.sizeBytes();
        page[at + 4] = entry.maxTimestamp();
        page[at + 5] = entry.timeMillis();
        page[at + 6] = entry.bytesAfter();
        page[at + 7] = entry.address();
    }

    Cursor sorted() {
        int[] order = new int[size];
        Arrays.setAll(order, index -> index);
        IntArrays.mergeSort(order, this::compare);
        return Cursor.over(Arrays.stream(order).mapToObj(this::get).iterator());
    }

    private int compare(int a, int b) {
        int order = Long.compare(field(a, 0) >> 32, field(b, 0) >> 32);
        order = order != 0 ? order : Long.compare(field(a, 1), field(b, 1));
        return order != 0 ? order : Long.compare(field(a, 2), field(b, 2));
    }

    private IndexEntry get(int index) {
        return new IndexEntry(
                (int) (field(index, 0) >> 32),
                field(index, 1),
                field(index, 2),
                (int) (field(index, 3) >> 32),
                (int) field(index, 3),
                field(index, 4),
                field(index, 5),
                field(index, 6),
                field(index, 7),
                (int) field(index, 0));
    }

    private long field(int index, int field) {
        return pages.get(index / PAGE_ENTRIES)[index % PAGE_ENTRIES * FIELDS + field];
    }
}
