package com.nightjar.skyway.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Chooses the reader for a file by its content, so that its name does not matter. */
final class FeatureReader {
  static final int MAX_FILE_BYTES = 32 << 20;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final int PREFIX_LENGTH = 4096;
  private static final Pattern CSV_SEPARATOR = Pattern.compile("(?i)(?:lat|long)itude\"?([,;\t])");

  private static final String TAKE_OFF_POINT = "--take-off-point";
  private static final String FINISH_ACTION = "--finish-action";
  private static final String AIRFRAME = "--airframe";

  private FeatureReader() {}

  static List<Feature> readFeatures(InputStream input, ImportContext context) throws IOException {
    return readFeatures(input, context, MAX_FILE_BYTES);
  }

  /** {@code maxFileBytes} also limits what a compressed file extracts to. */
  static List<Feature> readFeatures(InputStream input, ImportContext context, int maxFileBytes)
      throws IOException {
    byte[] content = decompressContent(readBytes(input, 0, maxFileBytes), maxFileBytes);
    String prefix = readPrefix(content);
    if (prefix.isEmpty()) {
      throw RequestException.createInvalid("the file is empty");
    }
    if (prefix.startsWith("<")) {
      XmlElement root = XmlElement.parseDocument(content);
      return readXmlFeatures(root, root, context);
    }
    if (prefix.startsWith("{") || prefix.startsWith("[")) {
      return readJsonFeatures(parseJson(content), context);
    }
    if (prefix.startsWith("PK")) {
      return readArchive(content, context, maxFileBytes);
    }
    if (prefix.startsWith("QGC")) {
      requireOnlyOptions(context, AIRFRAME);
      return List.of(WaypointFileReader.readMission(TableRow.parseRows(content, '\t'), context));
    }
    Matcher separator = CSV_SEPARATOR.matcher(prefix);
    if (separator.find()) {
      requireOnlyOptions(context, TAKE_OFF_POINT, FINISH_ACTION);
      return List.of(
          new LitchiReader(context, TableRow.parseRows(content, separator.group(1).charAt(0)))
              .readMission());
    }
    throw RequestException.createInvalid(
        "the file starts with \"%.20s\", expected JSON, XML, a KMZ archive, QGC WPL 110 or a Litchi CSV header",
        prefix);
  }

  /** Returns {@code content} itself unless it is in gzip's format. */
  private static byte[] decompressContent(byte[] content, int maxFileBytes) {
    if (content.length < 2
        || (content[0] & 0xff | (content[1] & 0xff) << 8) != GZIPInputStream.GZIP_MAGIC) {
      return content;
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
      return readBytes(input, 0, maxFileBytes);
    } catch (IOException error) {
      throw RequestException.createInvalid(
          "the file is not a valid gzip file: %s",
          Objects.requireNonNullElse(error.getMessage(), "it is truncated"));
    }
  }

  private static byte[] readBytes(InputStream input, int earlierByteCount, int maxFileBytes)
      throws IOException {
    int maxByteCount = maxFileBytes - earlierByteCount;
    byte[] content = input.readNBytes(maxByteCount + 1);
    if (content.length > maxByteCount) {
      throw RequestException.createLimitExceeded(
          "the file's content is larger than the limit of %d bytes", maxFileBytes);
    }
    return content;
  }

  /** Keeps tabs and visible ASCII, and so skips byte order marks and the zero bytes of UTF-16. */
  private static String readPrefix(byte[] content) {
    return IntStream.range(0, content.length)
        .map(index -> content[index])
        .dropWhile(value -> value <= ' ')
        .filter(value -> value > ' ' || value == '\t')
        .limit(PREFIX_LENGTH)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /** Reads a KMZ archive: DJI's waylines if it has them, and otherwise its KML documents. */
  private static List<Feature> readArchive(byte[] content, ImportContext context, int maxFileBytes)
      throws IOException {
    List<byte[]> waylines = new ArrayList<>();
    SequencedMap<String, byte[]> documents = new LinkedHashMap<>();
    // Only ZipFile reads the central directory, which alone has the sizes of a streamed archive.
    Path file = Files.createTempFile("skyway-import", ".kmz");
    try (ZipFile archive =
        new ZipFile(Files.write(file, content).toFile(), StandardCharsets.ISO_8859_1)) {
      int byteCount = 0;
      for (ZipEntry entry : archive.stream().toList()) {
        String name = entry.getName().toLowerCase(Locale.ROOT);
        if (!name.startsWith("__macosx/") && (name.endsWith(".wpml") || name.endsWith(".kml"))) {
          try (InputStream input = archive.getInputStream(entry)) {
            byte[] bytes = readBytes(input, byteCount, maxFileBytes);
            byteCount += bytes.length;
            requireChecksum(entry, bytes);
            if (name.endsWith(".wpml")) {
              waylines.add(bytes);
            } else if (documents.put(entry.getName(), bytes) != null) {
              throw new ZipException(entry.getName() + " is repeated");
            }
          }
        }
      }
    } catch (ZipException | EOFException | IllegalArgumentException error) {
      throw RequestException.createInvalid(
          "the file is not a valid KMZ archive: %s", String.valueOf(error.getMessage()));
    } finally {
      Files.delete(file);
    }
    if (waylines.size() > 1 || (waylines.isEmpty() && documents.isEmpty())) {
      throw RequestException.createInvalid(
          "the archive has %d .kml or .wpml files, expected one; extract the files and import each",
          waylines.size());
    }
    XmlElement root =
        waylines.isEmpty()
            ? KmlLinks.joinDocuments(documents)
            : XmlElement.parseDocument(waylines.getFirst());
    return readXmlFeatures(
        root,
        waylines.isEmpty() || documents.isEmpty()
            ? root
            : XmlElement.parseDocument(documents.firstEntry().getValue()),
        context);
  }

  private static void requireChecksum(ZipEntry entry, byte[] bytes) throws ZipException {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    if (checksum.getValue() != entry.getCrc()) {
      throw new ZipException(entry.getName() + " does not match its checksum");
    }
  }

  private static List<Feature> readXmlFeatures(
      XmlElement root, XmlElement template, ImportContext context) {
    if (root.getName().equals("kml") && root.hasDescendant("missionConfig")) {
      requireOnlyOptions(context, TAKE_OFF_POINT);
      return List.of(new WpmlReader(context).readMission(root, template));
    }
    requireOnlyOptions(context);
    return switch (root.getName()) {
      case "gpx" -> new GpxReader(context).readFeatures(root);
      case "kml" -> new KmlReader(context).readFeatures(root);
      case "XNOTAM-Update" -> new TfrReader(context).readFeatures(root);
      default ->
          throw RequestException.createInvalid(
              "the XML root element is <%.80s>, expected <kml>, <gpx> or <XNOTAM-Update>",
              root.getName());
    };
  }

  private static JsonField parseJson(byte[] content) throws IOException {
    try {
      return new JsonField("", MAPPER.readTree(content));
    } catch (JsonProcessingException error) {
      throw RequestException.createInvalid(
          "the file is not valid JSON%s: %s",
          error.getLocation() == null ? "" : " at line " + error.getLocation().getLineNr(),
          error.getOriginalMessage());
    }
  }

  static List<Feature> readJsonFeatures(JsonField root, ImportContext context) {
    if (root.hasField("mission")) {
      requireOnlyOptions(context, AIRFRAME);
      return List.of(new MissionReader(context, root).readMission());
    }
    requireOnlyOptions(context);
    List<Feature> features = readJsonGeometries(root, context);
    if (context.isFootprintOnly()
        || features.isEmpty()
        || features.stream().anyMatch(Feature::isClosure)) {
      PageCheck.rejectMissingPages(root, context);
    }
    return features;
  }

  /** Refuses each other mission option, since ignoring it would reserve less than it states. */
  private static void requireOnlyOptions(ImportContext context, String... supportedNames) {
    MissionOptions options = context.options().mission();
    List<String> statedNames = new ArrayList<>();
    if (options.takeOffPoint() != null) {
      statedNames.add(TAKE_OFF_POINT);
    }
    if (options.finishAction() != null) {
      statedNames.add(FINISH_ACTION);
    }
    if (options.airframe() != null && options.airframe().hasWings()) {
      statedNames.add(AIRFRAME);
    }
    statedNames.removeAll(List.of(supportedNames));
    if (!statedNames.isEmpty()) {
      throw RequestException.createInvalid(
          "%s does not apply to this file's format; remove it, and state the whole path in the file",
          statedNames.getFirst());
    }
  }

  private static List<Feature> readJsonGeometries(JsonField root, ImportContext context) {
    boolean hasGeoJsonFeature = root.node().findValuesAsText("type").contains("Feature");
    if (!hasGeoJsonFeature && root.node().findValue("horizontalProjection") != null) {
      return new GeozoneReader(context).readEd269Zones(root);
    }
    if (root.node().findValue("outline_polygon") != null
        || root.node().findValue("outline_circle") != null) {
      return new Volume4dReader(context).readFeatures(root);
    }
    if (root.hasField("type")) {
      return new GeoJsonReader(context).readFeatures(root);
    }
    if (isEmptyZoneList(root)) {
      return List.of();
    }
    throw RequestException.createInvalid(
        "the JSON is not GeoJSON, a QGroundControl plan, ASTM F3548 Volume4D, ED-269 or ED-318");
  }

  /** ED-269 and F3548 are recognized by their geometries, which a file without zones lacks. */
  private static boolean isEmptyZoneList(JsonField root) {
    JsonNode zones =
        root.node().isArray()
            ? root.node()
            : root.getFirstField("features", "UASZoneList", "constraints").node();
    return zones.isArray()
        && zones.isEmpty()
        && root.findObjectsWithField(List.of("geometry", "coordinates", "error", "errors"))
            .isEmpty();
  }
}
