package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.VersionState;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A node's {@code --data} directory. It is itself the {@link DataDirectory} of generation 0, and
 * holds one for each later generation.
 */
public record NodeDirectory(Path root) {
  private static final String START_POSITION_FILE_NAME = "start-position";
  private static final int START_POSITION_BYTES = 2 * Long.BYTES;
  private static final String DATA_LAYOUT_DIRECTORY_NAME = "data-layout";
  private static final String GENERATION_PREFIX = "generation-";
  private static final Pattern GENERATION_NAME =
      Pattern.compile(GENERATION_PREFIX + "([0-9]{1,9})-([0-9a-f-]{36})");

  /** Returns whether a node has run in this directory. */
  public boolean isInitialized() throws IOException {
    return DataDirectory.isInitialized(root) || !listGenerationPaths().isEmpty();
  }

  /** Returns what this directory and {@code cluster} together know of the layouts. */
  public ClusterLayouts readLayouts(ClusterDirectory cluster) throws IOException {
    VersionState _ = readVersionState(cluster);
    ClusterLayouts known = cluster.getLayouts();
    Optional<ClusterLayouts> stored = LayoutFile.readLayouts(root, known.clusterId());
    if (stored.isEmpty() && !listGenerationPaths().isEmpty()) {
      // The node could otherwise start a deleted generation again, and delete the current one.
      throw createLossError();
    }
    ClusterLayouts merged =
        stored.map(layouts -> cluster.applyAddresses(layouts.mergeLayouts(known))).orElse(known);
    requireNoMissedRollback(merged);
    requireKnownGenerations(merged);
    return merged;
  }

  /** Returns whether {@code layout.json} is damaged, or missing beside a later generation. */
  public boolean hasLostLayouts() throws IOException {
    return LayoutFile.existsIn(root)
        ? LayoutFile.isDamaged(root)
        : !listGenerationPaths().isEmpty();
  }

  /**
   * Returns {@link #readLayouts}, unless the directory {@link #hasLostLayouts}. The result may then
   * be outdated, and no replica may start before {@link #replaceLostLayouts}.
   */
  public ClusterLayouts readSurvivingLayouts(ClusterDirectory cluster) throws IOException {
    if (!hasLostLayouts()) {
      return readLayouts(cluster);
    }
    VersionState _ = readVersionState(cluster);
    ClusterLayouts known = cluster.getLayouts();
    return cluster.applyAddresses(
        listRecordedLayouts(known.clusterId(), _ -> {}).stream()
            .reduce(known, ClusterLayouts::mergeLayouts));
  }

  /** Stores what the other files and the peers know, if that accounts for all data here. */
  public void replaceLostLayouts(ClusterLayouts layouts) throws IOException {
    // Only the lost file showed whether this directory took part in a rollback.
    if (!layouts.hasChanged() || layouts.rollbackCount() > 0) {
      throw createLossError();
    }
    requireKnownGenerations(layouts);
    LayoutFile.writeLayouts(root, layouts);
    LoggerFactory.getLogger(NodeDirectory.class)
        .warn("layout.json in {} was damaged or missing; wrote it again", root);
  }

  private IOException createLossError() {
    return new IOException(
        "data directory %s has lost its layout.json; copy that of another node or of the cluster directory"
            .formatted(root));
  }

  /** Returns the recorded cluster version, and refuses a directory that needs a later release. */
  public VersionState readVersionState(ClusterDirectory cluster) throws IOException {
    VersionState state =
        VersionFile.readState(root).orElse(VersionState.ofActive(cluster.getInitialVersion()));
    if (state.pinned() > ClusterVersion.LATEST.getNumber()) {
      throw new IOException(
          "data directory %s needs cluster version %d, but this release supports up to %d; %s"
              .formatted(
                  root,
                  state.pinned(),
                  ClusterVersion.LATEST.getNumber(),
                  state.pinned() == state.active()
                      ? "the upgrade is finalized, so use the newer release"
                      : "start the newer release, and run 'skyway cluster finalize', or add --abort to permit a rollback"));
    }
    return state;
  }

  public void writeVersionState(VersionState state) throws IOException {
    VersionFile.writeState(root, state);
  }

  /** Returns the content of each readable layout file, without checking it against the data. */
  public List<ClusterLayouts> listRecordedLayouts(UUID clusterId, Consumer<String> onDamage) {
    List<ClusterLayouts> recorded = new ArrayList<>();
    for (Path directory : List.of(root, root.resolve(DATA_LAYOUT_DIRECTORY_NAME))) {
      try {
        LayoutFile.readLayouts(directory, clusterId).ifPresent(recorded::add);
      } catch (IOException error) {
        onDamage.accept(String.valueOf(error.getMessage()));
      }
    }
    return recorded;
  }

  /**
   * Returns the directory of generation 0, and of each later one that has one here, by layout id.
   */
  public Map<UUID, Path> listGenerations(UUID clusterId) throws IOException {
    Map<UUID, Path> paths = new TreeMap<>(Map.of(clusterId, root));
    for (Path path : listGenerationPaths()) {
      Matcher name = GENERATION_NAME.matcher(root.relativize(path).toString());
      if (name.matches()) {
        paths.put(UUID.fromString(name.group(2)), path);
      }
    }
    return paths;
  }

  public void writeLayouts(ClusterLayouts layouts) throws IOException {
    requireNoMissedRollback(layouts);
    LayoutFile.writeLayouts(root, layouts);
  }

  public StartPositions readStartPositions() throws IOException {
    byte[] content = SmallFiles.readContent(root.resolve(START_POSITION_FILE_NAME));
    StartPositions positions =
        new StartPositions(
            IntStream.range(0, content.length / START_POSITION_BYTES)
                .mapToObj(shard -> ByteBuffer.wrap(content).getLong(shard * START_POSITION_BYTES))
                .toList());
    // The peers replace a damaged file.
    return Arrays.equals(content, encodeStartPositions(positions))
        ? positions
        : StartPositions.NONE;
  }

  public void writeStartPositions(StartPositions positions) throws IOException {
    DurableFiles.replaceFile(
        root.resolve(START_POSITION_FILE_NAME), encodeStartPositions(positions));
  }

  private static byte[] encodeStartPositions(StartPositions positions) {
    ByteBuffer output =
        ByteBuffer.allocate(positions.positionsByShard().size() * START_POSITION_BYTES);
    positions.positionsByShard().forEach(position -> output.putLong(position).putLong(~position));
    return output.array();
  }

  public Path getGenerationPath(Layout layout) {
    return layout.generation() == 0
        ? root
        : root.resolve(GENERATION_PREFIX + layout.generation() + "-" + layout.id());
  }

  /** Returns the layouts whose current generation has its history in this directory. */
  public Optional<ClusterLayouts> readDataLayouts(UUID clusterId) throws IOException {
    return LayoutFile.readLayouts(root.resolve(DATA_LAYOUT_DIRECTORY_NAME), clusterId);
  }

  public boolean hasState(Layout layout) {
    return DataDirectory.hasState(getGenerationPath(layout));
  }

  public void writeDataLayouts(ClusterLayouts layouts) throws IOException {
    LayoutFile.writeLayouts(root.resolve(DATA_LAYOUT_DIRECTORY_NAME), layouts);
  }

  /** Deletes the closed data of the successors that never served. */
  public void deleteAbandonedSuccessors(ClusterLayouts layouts) throws IOException {
    for (Path path : listGenerationPaths()) {
      if (layouts.abandonedIds().stream().anyMatch(id -> path.toString().endsWith(id.toString()))) {
        Directories.deleteTree(path);
      }
    }
  }

  /** Deletes the closed data of every generation that is not in the stored {@code layouts}. */
  public void deleteOtherGenerations(ClusterLayouts layouts) throws IOException {
    List<Path> neededPaths = layouts.listLayouts().stream().map(this::getGenerationPath).toList();
    if (!neededPaths.contains(root)) {
      DataDirectory.deleteState(root);
    }
    for (Path path : listGenerationPaths()) {
      if (!neededPaths.contains(path)) {
        Directories.deleteTree(path);
      }
    }
  }

  /**
   * With an outdated copy of the file, {@link #deleteOtherGenerations} would delete current data.
   */
  private void requireKnownGenerations(ClusterLayouts layouts) throws IOException {
    for (Path path : listGenerationPaths()) {
      if (isNewerThanLayouts(path, layouts)) {
        throw new IOException(
            "%s is newer than the layout.json beside it; copy that of a running node's data directory"
                .formatted(path));
      }
    }
  }

  /** {@link #deleteOtherGenerations} would delete a generation that a rollback has given up. */
  private void requireNoMissedRollback(ClusterLayouts layouts) throws IOException {
    boolean hasMissedRollback =
        layouts.rollbackCount() > 0
            && LayoutFile.readLayouts(root, layouts.clusterId())
                .filter(stored -> stored.rollbackCount() < layouts.rollbackCount())
                .isPresent();
    if (hasMissedRollback && !listGenerationPaths().isEmpty()) {
      throw new IOException(
          "an earlier release forced a recovery without data directory "
              + root
              + ", which may hold the last copy of acknowledged plans: keep it, and start the node"
              + " with a new one");
    }
  }

  private boolean isNewerThanLayouts(Path path, ClusterLayouts layouts) {
    Matcher name = GENERATION_NAME.matcher(root.relativize(path).toString());
    if (!name.matches() || Integer.parseInt(name.group(1)) <= layouts.current().generation()) {
      return false;
    }
    UUID id = UUID.fromString(name.group(2));
    return !id.equals(layouts.findSuccessorId()) && !layouts.abandonedIds().contains(id);
  }

  /** Returns the layouts after the first that have a directory here. */
  Set<UUID> listLayoutIds() throws IOException {
    return listGenerationPaths().stream()
        .map(path -> GENERATION_NAME.matcher(root.relativize(path).toString()))
        .filter(Matcher::matches)
        .map(name -> UUID.fromString(name.group(2)))
        .collect(Collectors.toSet());
  }

  private List<Path> listGenerationPaths() throws IOException {
    if (!Files.isDirectory(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .filter(path -> root.relativize(path).toString().startsWith(GENERATION_PREFIX))
          .toList();
    }
  }
}
