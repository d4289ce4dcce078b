package quire.system;

import java.nio.file.Path;
import java.util.List;

/**
 * Where a node runs.
 *
 * @param wrapper goes before the node's command line and must {@code exec} it, as {@code ip netns exec} does
 */
public record Placement(String host, int port, Path data, List<String> wrapper) {}
