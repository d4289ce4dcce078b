package quire.broker.journal;

import quire.broker.replica.LocalJournal;

/** Starts this node's leadership of a journal, in the epoch of the journal's row. */
public interface LeaderRoleFactory {
    /** @param settleSoon has {@link LeaderRole#settle} called once the engine has seen its waiting input */
    LeaderRole create(LocalJournal journal, Runnable settleSoon);
}
