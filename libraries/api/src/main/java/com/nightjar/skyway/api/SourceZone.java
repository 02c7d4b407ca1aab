package com.nightjar.skyway.api;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** A zone in force of a sync's files. Its reference does not depend on the order of the files. */
final class SourceZone {
  /** What the reference says about the zone. */
  enum Kind {
    /** A name that no other zone has, of a zone without an id. The outline may move anywhere. */
    MOVABLE_NAME,
    /** A name that no other zone in force has. */
    UNIQUE_NAME,
    /** An id or a numbered name, which may be that of a renumbered row. */
    ID,
    /** A label of several zones, with a checksum of this one's cells and layers. */
    GEOMETRY
  }

  /** Separates a zone from others with its label. */
  static final Pattern QUALIFIER = Pattern.compile(" \\[[^\\[]*]$");

  private static final Pattern DIGIT = Pattern.compile("\\d");

  /** Features that differ only in their times or reasons are parts of one zone. */
  private record Key(String label, String id, Set<Constraint> geometry) {}

  /** The reference of each part, without its part number. */
  final String reference;

  /** The reference without a qualifier. */
  final String label;

  final Kind kind;
  final boolean isNamed;
  final List<Plan> parts;

  private SourceZone(String reference, String label, Kind kind, boolean isNamed, List<Plan> parts) {
    this.reference = reference;
    this.label = label;
    this.kind = kind;
    this.isNamed = isNamed;
    this.parts = parts;
  }

  /** The references start with {@code prefix}. */
  static List<SourceZone> createZones(
      String operator, String prefix, List<PublishedZone> zones, FreezeComparison comparison) {
    Map<Key, List<PublishedZone>> featuresByKey = new LinkedHashMap<>();
    for (PublishedZone zone : zones) {
      Set<Constraint> geometry = new HashSet<>();
      for (Plan plan : zone.plans()) {
        requireZone(plan);
        geometry.addAll(comparison.getGeometry(plan));
      }
      featuresByKey
          .computeIfAbsent(
              new Key(References.escapePartNumber(zone.label()), zone.id(), geometry),
              _ -> new ArrayList<>())
          .add(zone);
    }
    Map<String, Long> countByLabel = countKeys(featuresByKey.keySet(), /* includesId= */ false);
    Map<String, Long> countById = countKeys(featuresByKey.keySet(), /* includesId= */ true);
    Set<String> endedLabels =
        featuresByKey.keySet().stream()
            .filter(key -> key.geometry().isEmpty())
            .map(Key::label)
            .collect(Collectors.toSet());
    featuresByKey.keySet().removeIf(key -> key.geometry().isEmpty());
    Set<String> references = new HashSet<>();
    List<SourceZone> result = new ArrayList<>();
    featuresByKey.forEach((key, features) -> {
      boolean isNamed = features.getFirst().isNamed();
      String identifier = key.label();
      Kind kind = Kind.ID;
      if (countByLabel.getOrDefault(key.label(), 0L) > 1) {
        kind =
            countById.getOrDefault(formatId(key), 0L) > 1 || key.id().isEmpty()
                ? Kind.GEOMETRY
                : Kind.ID;
        identifier = kind == Kind.ID ? formatId(key) : formatChecksum(key.label(), key);
      } else if (isNamed && !DIGIT.matcher(key.label()).find()) {
        kind =
            key.id().isEmpty() && !endedLabels.contains(key.label())
                ? Kind.MOVABLE_NAME
                : Kind.UNIQUE_NAME;
      }
      while (!references.add(createReference(prefix, identifier))) {
        identifier = formatChecksum(identifier, key);
      }
      String reference = createReference(prefix, identifier);
      result.add(
          new SourceZone(
              reference,
              QUALIFIER.matcher(reference).replaceFirst(""),
              kind,
              isNamed,
              createParts(operator, reference, features)));
    });
    return result;
  }

  CellSet listCells() {
    return CellSet.of(
        parts.stream().flatMapToLong(part -> PlanParts.listCells(part).stream()).toArray());
  }

  private static void requireZone(Plan plan) {
    if (!Closures.hasOnlyFreezes(plan)
        || !plan.constraints().stream().map(Closures::getPermits).allMatch(Permits::isDefault)) {
      throw RequestException.createInvalid(
          "\"%s\" is not a zone, expected only freezes without permits", plan.reference());
    }
  }

  /** Counts the zones in force. */
  private static Map<String, Long> countKeys(Set<Key> keys, boolean includesId) {
    return keys.stream()
        .filter(key -> !key.geometry().isEmpty())
        .collect(
            Collectors.groupingBy(
                key -> includesId ? formatId(key) : key.label(), Collectors.counting()));
  }

  private static String formatId(Key key) {
    return "%s [%s]".formatted(key.label(), key.id());
  }

  private static String formatChecksum(String identifier, Key key) {
    int sum = 0;
    for (Constraint constraint : key.geometry()) {
      Constraint.Freeze freeze = (Constraint.Freeze) constraint;
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (1 + freeze.cells().size()));
      bytes.putLong(freeze.layerMask());
      freeze.cells().stream().forEach(bytes::putLong);
      CRC32 checksum = new CRC32();
      checksum.update(bytes.flip());
      sum += (int) checksum.getValue();
    }
    return "%s [%08x]".formatted(identifier, sum);
  }

  /** A checksum keeps identifiers apart that differ only beyond the limit of a reference. */
  private static String createReference(String prefix, String identifier) {
    String reference = prefix + identifier;
    return References.truncateText(reference, References.MAX_UNNUMBERED_LENGTH).equals(reference)
        ? reference
        : References.truncateText(reference, References.MAX_UNNUMBERED_LENGTH - 9)
            + " %08x".formatted(identifier.hashCode());
  }

  private static List<Plan> createParts(
      String operator, String reference, List<PublishedZone> features) {
    List<List<Constraint>> parts =
        features.stream()
            .flatMap(feature -> feature.plans().stream())
            .map(Plan::constraints)
            .distinct()
            .toList();
    return IntStream.range(0, parts.size())
        .mapToObj(index ->
            Plan.ofConstraints(
                operator,
                References.appendPartNumber(reference, index, parts.size()),
                parts.get(index)))
        .toList();
  }
}
