package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.JsonOutput;
import com.nightjar.skyway.api.ShardMapJson;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.NodeIdentity;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A cluster's identity, topology, airspace, shard map and keys. Every node has a copy. */
public final class ClusterDirectory {
  /** For how long after its creation a cluster starts without {@code cluster bootstrap}. */
  public static final Duration FIRST_START_PERIOD = Duration.ofHours(1);

  private static final String MANIFEST_FILE_NAME = "cluster.json";
  private static final String TOPOLOGY_FILE_NAME = "topology.json";
  private static final String AIRSPACE_FILE_NAME = "airspace.json";
  private static final String SHARD_MAP_FILE_NAME = "shard-map.json";

  /** A node's name is also a directory name and a certificate's common name. */
  private static final Pattern NODE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private final Path path;
  private final ClusterManifest manifest;
  private final ClusterLayouts layouts;

  private ClusterDirectory(Path path, ClusterManifest manifest, ClusterLayouts layouts) {
    this.path = path;
    this.manifest = manifest;
    this.layouts = layouts;
  }

  /** Creates a cluster with a new id in {@code path}, which must be absent or empty. */
  public static ClusterDirectory create(
      Path path, Topology topology, Airspace airspace, ShardMap shardMap, boolean isSecure)
      throws IOException, GeneralSecurityException {
    return create(path, UUID.randomUUID(), topology, airspace, shardMap, isSecure);
  }

  /** Like the other overload, with the new {@code id}. */
  public static ClusterDirectory create(
      Path path, UUID id, Topology topology, Airspace airspace, ShardMap shardMap, boolean isSecure)
      throws IOException, GeneralSecurityException {
    requireUsableNodes(topology);
    ClusterLayouts layouts = createFirstLayouts(id, topology, airspace, shardMap);
    ClusterManifest manifest =
        new ClusterManifest(
            ClusterVersion.LATEST.getNumber(),
            layouts.clusterId(),
            isSecure,
            hashLayout(layouts.current()),
            ClusterOrigin.EMPTY,
            null,
            createFirstStartDeadline(),
            Map.of());
    ClusterDirectory cluster = new ClusterDirectory(path, manifest, layouts);
    try (Stream<Path> entries = Files.list(Files.createDirectories(path))) {
      if (entries.findAny().isPresent()) {
        throw new IOException(path + " is not empty; choose a new directory for a new cluster");
      }
    }
    if (isSecure) {
      SecurityFiles files = cluster.getSecurityFiles();
      CertificateAuthority.create(files, cluster.getClusterId()).issueNodeCertificates(topology);
      TokenKeys.generateKeys(files);
    }
    cluster.writeConfiguration();
    return cluster;
  }

  /** Returns whether {@code path} holds a completely written cluster directory. */
  public static boolean isInitialized(Path path) {
    return Files.exists(path.resolve(MANIFEST_FILE_NAME));
  }

  /** Reads {@code path}, and refuses it if a setting that verdicts depend on was edited. */
  public static ClusterDirectory open(Path path) throws IOException {
    if (!isInitialized(path)) {
      throw new IOException(
          "%s has no %s; create it with 'skyway init'".formatted(path, MANIFEST_FILE_NAME));
    }
    ClusterManifest manifest = ClusterManifest.readFile(path.resolve(MANIFEST_FILE_NAME));
    Topology topology = TopologyJson.readFile(path.resolve(TOPOLOGY_FILE_NAME));
    Optional<ClusterLayouts> changed = LayoutFile.readLayouts(path, manifest.clusterId());
    if (changed.isPresent()) {
      return new ClusterDirectory(path, manifest, changed.get().withAddresses(topology));
    }
    ClusterLayouts layouts =
        createFirstLayouts(
            manifest.clusterId(),
            topology,
            AirspaceJson.readFile(path.resolve(AIRSPACE_FILE_NAME)),
            ShardMapJson.readFile(path.resolve(SHARD_MAP_FILE_NAME)));
    if (hashLayout(layouts.current()) != manifest.configurationHash()) {
      throw new IOException(
          "the airspace, shard map, regions or node names in %s were edited, which could change verdicts; restore the files"
              .formatted(path));
    }
    return new ClusterDirectory(path, manifest, layouts);
  }

  /** The latest of a node's {@code count} changes of its addresses. */
  public record RecordedMove(String nodeName, int count, String earlierHost, int earlierPeerPort) {}

  /** Returns the moves by node name. */
  public Map<String, RecordedMove> getMoves() {
    return manifest.moves();
  }

  public int getMoveCount(String nodeName) {
    return getMoves().get(nodeName) instanceof RecordedMove move ? move.count() : 0;
  }

  /** Returns the cluster version before any finalization. */
  public int getInitialVersion() {
    return manifest.formatVersion();
  }

  /**
   * A successor that release 0.2.0 built has no record of its predecessor's default noise. All
   * releases before 0.4.0 have one initial version.
   */
  public long getUnknownNoiseThrough() {
    return getInitialVersion() == ClusterVersion.FIRST_NUMBER
        ? getOrigin().position()
        : Positions.ORIGIN;
  }

  /** Stores the hosts and ports of {@code source}. */
  public ClusterDirectory replaceAddresses(Topology source) throws IOException {
    Map<String, RecordedMove> moves = new TreeMap<>(getMoves());
    List<Topology.Node> newNodes = layouts.current().withAddresses(source).topology().nodes();
    getTopology().nodes().stream()
        .filter(node -> !newNodes.contains(node))
        .forEach(node ->
            moves.put(
                node.name(),
                new RecordedMove(
                    node.name(), getMoveCount(node.name()) + 1, node.host(), node.peerPort())));
    // A derived session key depends on the addresses, so it is stored before they change.
    ClusterManifest newManifest =
        writeManifest(getOrigin(), getLineage().sessionKey(), getFirstStartDeadline(), moves);
    ClusterDirectory cluster =
        new ClusterDirectory(path, newManifest, layouts.withAddresses(source));
    cluster.writeConfiguration();
    return cluster;
  }

  /** Records the history of a cluster that has not started yet. */
  public void writeOrigin(ClusterOrigin origin, UUID sessionKey) throws IOException {
    var _ = writeManifest(origin, sessionKey, createFirstStartDeadline(), getMoves());
  }

  private static Instant createFirstStartDeadline() {
    return Instant.now().plus(FIRST_START_PERIOD).truncatedTo(ChronoUnit.SECONDS);
  }

  private ClusterManifest writeManifest(
      ClusterOrigin origin,
      UUID sessionKey,
      Instant firstStartDeadline,
      Map<String, RecordedMove> moves)
      throws IOException {
    ClusterManifest newManifest =
        new ClusterManifest(
            getInitialVersion(),
            getClusterId(),
            isSecure(),
            manifest.configurationHash(),
            origin,
            sessionKey,
            firstStartDeadline,
            moves);
    newManifest.writeFile(path.resolve(MANIFEST_FILE_NAME));
    return newManifest;
  }

  /**
   * Records the state of a layout change in one atomic write. From then on the airspace and shard
   * map files are only copies, and the topology file supplies only addresses.
   */
  public ClusterDirectory writeLayouts(ClusterLayouts newLayouts) throws IOException {
    LayoutFile.writeLayouts(path, newLayouts);
    ClusterDirectory cluster = withLayouts(newLayouts);
    cluster.writeConfiguration();
    return cluster;
  }

  /** Returns this directory with later knowledge of the layouts, and writes nothing. */
  public ClusterDirectory withLayouts(ClusterLayouts newLayouts) {
    return new ClusterDirectory(path, manifest, newLayouts);
  }

  /**
   * Returns {@code other} with this directory's addresses, unless its current layout is a later one
   * that the directory lacks. The nodes may have completed the directory's successor by themselves.
   */
  public ClusterLayouts applyAddresses(ClusterLayouts other) {
    if (layouts.successor() instanceof Layout successor
        && successor.id().equals(other.current().id())) {
      return other.withAddresses(successor.topology());
    }
    return layouts.current().generation() < other.current().generation()
        ? other
        : other.withAddresses(getTopology());
  }

  /** Reads the addresses that the directory has by now. */
  public Topology readLatestTopology() throws IOException {
    return TopologyJson.readFile(path.resolve(TOPOLOGY_FILE_NAME));
  }

  /** Refuses a name or a host that cannot be part of a path, a URL or a certificate. */
  public static void requireUsableNodes(Topology topology) {
    for (Topology.Node node : topology.nodes()) {
      if (!NODE_NAME.matcher(node.name()).matches()) {
        throw RequestException.createInvalid(
            "node name \"%s\" does not match %s", node.name(), NODE_NAME);
      }
      if (!isUsableHost(node.host())) {
        throw RequestException.createInvalid(
            "node %s has host \"%s\", expected an IP address without brackets, or a DNS name of letters, digits, hyphens and dots",
            node.name(), node.host());
      }
    }
  }

  /** Returns the time from which empty data directories no longer prove that the cluster is new. */
  public Instant getFirstStartDeadline() {
    return manifest.firstStartDeadline();
  }

  public ClusterOrigin getOrigin() {
    return manifest.origin();
  }

  /** Returns the origin of a generation. A successor copies its history instead. */
  public ClusterOrigin getOrigin(Layout layout) {
    return layout.generation() == 0
        ? getOrigin()
        : new ClusterOrigin(Positions.ORIGIN, List.of(), getOrigin().lostRanges());
  }

  public Lineage getLineage() {
    UUID storedKey =
        manifest.sessionKey() != null ? manifest.sessionKey() : layouts.current().sessionKey();
    return new Lineage(Layout.resolveSessionKey(storedKey, getTopology()), getOrigin().lostRanges())
        .withOwner(new Lineage.Owner(getClusterId(), getOrigin().position()));
  }

  public ClusterLayouts getLayouts() {
    return layouts;
  }

  public Path getPath() {
    return path;
  }

  public UUID getClusterId() {
    return manifest.clusterId();
  }

  public boolean isSecure() {
    return manifest.isSecure();
  }

  public Topology getTopology() {
    return layouts.current().topology();
  }

  public Airspace getAirspace() {
    return layouts.current().airspace();
  }

  public ShardMap getShardMap() {
    return layouts.current().shardMap();
  }

  /** Returns what the data directory of {@code node} must belong to. */
  public NodeIdentity createIdentity(Topology.Node node) {
    return createIdentity(layouts.current(), node);
  }

  /** Returns what the data directory of {@code node} in one generation must belong to. */
  public static NodeIdentity createIdentity(Layout layout, Topology.Node node) {
    return new NodeIdentity(layout.id(), node.name(), node.shard(), layout.shardMap());
  }

  /** Returns the locations of the keys, which exist if {@link #isSecure}. */
  public SecurityFiles getSecurityFiles() {
    return new SecurityFiles(path);
  }

  private static boolean isUsableHost(String host) {
    try {
      String urlHost = new URI("http", host, null, null).getHost();
      return (host.contains(":") ? "[" + host + "]" : host).equals(urlHost);
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private void writeConfiguration() throws IOException {
    replaceFile(TOPOLOGY_FILE_NAME, file -> TopologyJson.writeFile(file, getTopology()));
    replaceFile(
        AIRSPACE_FILE_NAME, file -> AirspaceJson.writeFile(file, getAirspace().getConfig()));
    replaceFile(SHARD_MAP_FILE_NAME, file -> ShardMapJson.writeFile(file, getShardMap()));
    manifest.writeFile(path.resolve(MANIFEST_FILE_NAME));
  }

  private interface ContentWriter {
    void writeContent(Path file) throws IOException;
  }

  private void replaceFile(String name, ContentWriter writer) throws IOException {
    Path temporaryFile = path.resolve(name + ".tmp");
    writer.writeContent(temporaryFile);
    DurableFiles.syncPath(temporaryFile);
    DurableFiles.renameFile(temporaryFile, path.resolve(name));
  }

  private static ClusterLayouts createFirstLayouts(
      UUID id, Topology topology, Airspace airspace, ShardMap shardMap) {
    return new ClusterLayouts(
        id,
        new Layout(
            0, id, null, null, List.of(), topology, shardMap, airspace, Positions.ORIGIN, null),
        null,
        Set.of());
  }

  /**
   * Returns a hash of the settings that must be equal on all nodes. Addresses are not among them.
   */
  public static long hashLayout(Layout layout) {
    Topology topology = layout.topology();
    CRC32C hash = new CRC32C();
    hash.update(
        JsonOutput.formatDocument(generator -> {
          AirspaceJson.writeHashedAirspace(generator, layout.airspace().getConfig());
          ShardMapJson.writeShardMap(generator, layout.shardMap());
          for (Topology.Region region : topology.regions()) {
            generator.writeString(region.name());
            generator.writeNumber(region.latitude());
            generator.writeNumber(region.longitude());
          }
          for (Topology.Node node : topology.nodes()) {
            generator.writeString(node.name());
          }
        }));
    return hash.getValue();
  }
}
