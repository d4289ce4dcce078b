package quire.model.metadata;

/** Admits changes of the catalog by their {@link CatalogWeight}, each after those before it. The controller and a dry run both ask here. */
public final class CatalogRoom {
    public static final AdminResult FULL = AdminResult.refused(
            AdminResult.Code.OVER_QUOTA,
            "the nodes have no heap for more topics, partitions, settings, logins or ACLs; delete some, or have an operator give the nodes more");

    private long left;

    public CatalogRoom(Catalog catalog, Topology topology) {
        this.left = HeapLimits.smallestHeap(topology, topology.nodes().keySet()) - CatalogWeight.of(catalog);
    }

    /** What adds no weight always fits, so that a catalog that is too full can be thinned out. */
    public boolean tryTake(long weight) {
        boolean fits = weight <= 0 || weight <= left;
        left -= fits ? weight : 0;
        return fits;
    }
}
