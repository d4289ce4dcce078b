package quire.quorum;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import quire.controller.commit.Quorum;

/** A state machine that remembers the name of every command. What follows a space in a command is padding. */
final class Ledger implements Quorum.Listener {
    private final List<String> names = new ArrayList<>();
    private final int snapshotPadding;
    volatile long leadingTerm;
    volatile long clusterId;
    volatile int restores;

    Ledger(int snapshotPadding) {
        this.snapshotPadding = snapshotPadding;
    }

    static byte[] command(String name, int padding) {
        return (name + " ".repeat(padding)).getBytes(UTF_8);
    }

    synchronized List<String> names() {
        return List.copyOf(names);
    }

    @Override
    public synchronized void apply(byte[] command) {
        names.add(new String(command, UTF_8).strip());
    }

    @Override
    public synchronized byte[] snapshot() {
        return command(String.join(",", names), snapshotPadding);
    }

    @Override
    public synchronized void restore(byte[] snapshot) {
        String joined = new String(snapshot, UTF_8).strip();
        names.clear();
        names.addAll(joined.isEmpty() ? List.of() : List.of(joined.split(",")));
        restores++;
    }

    @Override
    public void leading(long term, long cluster) {
        clusterId = cluster;
        leadingTerm = term;
    }

    @Override
    public void notLeading() {
        leadingTerm = 0;
    }
}
