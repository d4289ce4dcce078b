package quire.system.checker;

/** What a history can break. docs/guarantees.md states each in full. */
public enum Promise {
    NOTHING_LOST,
    NOTHING_UNCOMMITTED_SHOWN,
    ONE_MESSAGE_PER_OFFSET,
    NOTHING_CHANGED_OR_INVENTED,
    NO_DUPLICATES,
    WRITES_IN_ORDER,
    READS_WITHOUT_GAPS,
    REFUSED_MEANS_NEVER_APPENDED,
    REFUSALS_ARE_RETRIABLE,
    LATEST_OFFSET_IS_CURRENT,
    START_OFFSET_NEVER_FALLS,
    KEPT_UNTIL_EXPIRED,
    OUT_OF_RANGE_IS_TRUE,
    OFFSET_FOR_TIME_IS_FIRST,
    UNKNOWN_TOPIC_IS_TRUE,
    LEADER_EPOCH_NEVER_FALLS,
    ONE_LEADER_PER_EPOCH,
    GROUP_OFFSET_NEVER_FALLS,
    WRITES_RESUME,
    NO_MISHAPS,
    /** Not the broker's promise but the test's: an empty or unfinished history proves nothing. */
    HISTORY_IS_COMPLETE
}
