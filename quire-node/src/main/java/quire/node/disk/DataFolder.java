package quire.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import quire.model.metadata.Build;
import quire.node.config.NodeConfig;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.VoterIdentity;
import quire.storage.disk.FileDisk;
import quire.storage.disk.RestoredMark;
import quire.upgrade.ControllerUpgrade;
import quire.upgrade.OldUsageFiles;

/** Keeps a node from taking a wrong folder for an empty disk, and then filling it with copies of all its journals. */
public final class DataFolder {
    private static final int NAMES_SHOWN = 3;

    /** What an empty disk may hold: a file system's own folder, and what is left when the node's two folders are removed. */
    private static final Set<String> HARMLESS = Set.of(
            "lost+found",
            "catalog.cache",
            "catalog.next",
            "amendments.cache",
            "amendments.next",
            MetadataPositionFile.NAME,
            MetadataPositionFile.NAME + ".next",
            KnownControllersFile.NAME,
            ClusterVersionFile.NAME,
            FolderOrigin.NAME,
            FolderOrigin.MARK,
            "controllers.ids",
            "writing.tmp");

    private DataFolder() {}

    /** @throws IOException with a one-line message, unless the folder is missing, empty or a node's */
    public static void check(Path data) throws IOException {
        if (!Files.exists(data) || isOfANode(data)) {
            return;
        }
        if (!Files.isDirectory(data)) {
            throw new IOException(data + " is not a folder; give --data an empty folder, or this node's own");
        }
        List<Path> foreign =
                list(data).stream().filter(entry -> !isHarmless(entry)).toList();
        if (foreign.isEmpty()) {
            return;
        }
        List<Path> meant = foreign.stream()
                .filter(DataFolder::isOfANode)
                .limit(NAMES_SHOWN)
                .toList();
        List<Path> shown =
                foreign.stream().map(Path::getFileName).limit(NAMES_SHOWN).toList();
        throw new IOException(data + " is not empty, and is not a Quire node's data folder: it holds " + shown
                + (foreign.size() > shown.size() ? " and more" : "")
                + (meant.isEmpty()
                        ? "; give --data an empty folder, or this node's own"
                        : "; did you mean one of " + meant + "?"));
    }

    /** Converts what an earlier release left, and refuses what a later one has finalised. The store converts its own files as it opens. */
    public static void upgrade(NodeConfig config) throws IOException {
        if (isOfANode(config.data())) {
            new ClusterVersionFile(config.data()).requireSupportBy(Build.THIS);
        }
        ControllerUpgrade.run(config.data().resolve("store"), config.voterFolder());
    }

    /** @throws IOException with a one-line message, if the controller's files are in another format */
    public static void checkControllers(NodeConfig config) throws IOException {
        if (isOfANode(config.data())) {
            VoterIdentity.requireFormat(config.voterFolder());
        } else {
            // An emptied folder may be meant for a new cluster.
            Files.deleteIfExists(config.data().resolve(ClusterVersionFile.NAME));
            Files.deleteIfExists(config.data().resolve(KnownControllersFile.NAME));
        }
    }

    /**
     * Makes a folder that has come from a backup no witness of what was committed, for its journals or for the controllers, until it
     * has caught up.
     *
     * @throws IOException with a one-line message, if the folder isn't a node's, or is in use
     */
    public static void markRestored(NodeConfig config) throws IOException {
        if (!isOfANode(config.data())) {
            throw new IOException(
                    config.data() + " holds no node's data; put the backup there, or leave out --restored");
        }
        PrivateFiles.fromNowOn();
        upgrade(config);
        // The store's lock also covers the controller's files.
        try (FileDisk store = FileDisk.at(config.data().resolve("store"))) {
            RestoredMark.put(store);
            Optional<VoterIdentity> voter = VoterIdentity.load(config.voterFolder());
            if (voter.isPresent()) {
                voter.get().with(DiskState.LOST).save(config.voterFolder());
            }
        }
    }

    private static boolean isOfANode(Path folder) {
        // A backup may have left the lock out.
        String[] stored = folder.resolve("store").toFile().list((_, name) -> name.matches("lock|\\p{XDigit}{16}-.*"));
        return (stored != null && stored.length > 0) || Files.exists(folder.resolve("controller/voter"));
    }

    /** A first start may have ended just after it made the store's folder. */
    private static boolean isHarmless(Path entry) {
        String name = String.valueOf(entry.getFileName());
        if (name.equals("store") || name.equals("controller")) {
            String[] inside = entry.toFile().list();
            return inside != null && inside.length == 0;
        }
        return HARMLESS.contains(name) || UnadvertisedBrokerFiles.isName(name) || OldUsageFiles.isName(name);
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }
}
