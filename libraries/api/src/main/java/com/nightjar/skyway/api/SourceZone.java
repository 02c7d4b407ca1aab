package com.nightjar.skyway.api;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * A zone in force of a sync's files. Its reference does not depend on the order of the files. Below
 * {@link ClusterVersion#V6} its plans have <i>legacy references</i> instead, which number equal
 * names in that order, because a sync of release 0.4.0 finds a zone's permits only by those.
 */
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

  private static final Pattern DIGIT = Pattern.compile("\\d");

  /** The parts of one feature have equal terms, and so keep the importer's order. */
  private static final Comparator<Constraint.Terms> PART_ORDER =
      Comparator.comparingLong((Constraint.Terms terms) -> terms.window().endNanos())
          .thenComparingLong(terms -> terms.window().startNanos())
          .thenComparing(Constraint.Terms::reason)
          .thenComparing(
              terms -> terms.schedule() == null ? "" : terms.schedule().periods().toString());

  /** Features that differ only in their times or reasons are parts of one zone. */
  private record Key(String label, String id, Set<Constraint> geometry) {}

  /** The reference of each part, without its part number, from cluster version 6 on. */
  final String reference;

  /** The reference without a qualifier. */
  final String label;

  /** The legacy reference without its numbers. An unnamed zone has a word for its kind. */
  final String legacyLabel;

  final List<String> legacyReferences;

  final Kind kind;
  final boolean isNamed;

  /** Its first feature. */
  final PublishedZone feature;

  final List<Plan> parts;

  private SourceZone(
      String reference,
      List<String> legacyReferences,
      Kind kind,
      PublishedZone feature,
      List<Plan> parts) {
    this.reference = reference;
    label = References.removeQualifier(reference);
    this.legacyReferences = legacyReferences;
    legacyLabel =
        References.removeOrderNumber(References.removePartNumber(legacyReferences.getFirst()));
    this.kind = kind;
    this.feature = feature;
    isNamed = feature.isNamed();
    this.parts = parts;
  }

  /** The references start with {@code prefix}. */
  static List<SourceZone> createZones(
      String operator,
      String prefix,
      List<PublishedZone> zones,
      FreezeComparison comparison,
      ClusterVersion clusterVersion) {
    Map<Plan, String> legacyReferenceByPlan = createLegacyReferences(prefix, zones);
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
      List<Plan> plans = features.stream().flatMap(feature -> feature.plans().stream()).toList();
      List<Plan> legacyParts =
          plans.stream()
              .map(plan ->
                  Plan.ofConstraints(
                      operator,
                      Objects.requireNonNull(legacyReferenceByPlan.get(plan)),
                      plan.constraints()))
              .toList();
      result.add(
          new SourceZone(
              reference,
              legacyParts.stream().map(Plan::reference).toList(),
              kind,
              features.getFirst(),
              clusterVersion.compareTo(ClusterVersion.V6) < 0
                  ? legacyParts
                  : createParts(operator, reference, plans)));
    });
    return result;
  }

  /** Returns the {@link #label} of a zone with that {@link PublishedZone#label}. */
  static String createLabel(String prefix, String publishedLabel) {
    return createReference(prefix, References.escapePartNumber(publishedLabel));
  }

  boolean hasPart(String partReference) {
    return parts.stream().anyMatch(part -> part.reference().equals(partReference));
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

  /** The importer has numbered the equal names of each file, and this numbers those of several. */
  @SuppressWarnings("IdentityHashMapUsage") // Two files can have equal plans.
  private static Map<Plan, String> createLegacyReferences(
      String prefix, List<PublishedZone> zones) {
    Map<Plan, String> referenceByPlan = new IdentityHashMap<>();
    Set<String> references = new HashSet<>();
    for (PublishedZone zone : zones) {
      for (Plan plan : zone.plans()) {
        String name =
            plan.reference().replace(References.escapePartNumber(zone.label()), zone.label());
        String reference = createReference(prefix, name, PlanValidator.MAX_LABEL_LENGTH);
        for (int number = 2; !references.add(reference); number++) {
          reference =
              createReference(prefix, "#" + number + " " + name, PlanValidator.MAX_LABEL_LENGTH);
        }
        referenceByPlan.put(plan, reference);
      }
    }
    return referenceByPlan;
  }

  private static String createReference(String prefix, String identifier) {
    return createReference(prefix, identifier, References.MAX_UNNUMBERED_LENGTH);
  }

  /** A checksum keeps identifiers apart that differ only beyond {@code maxLength}. */
  private static String createReference(String prefix, String identifier, int maxLength) {
    String reference = prefix + identifier;
    return References.truncateText(reference, maxLength).equals(reference)
        ? reference
        : References.truncateText(reference, maxLength - 9)
            + " %08x".formatted(identifier.hashCode());
  }

  private static List<Plan> createParts(String operator, String reference, List<Plan> plans) {
    List<List<Constraint>> parts =
        plans.stream()
            .map(Plan::constraints)
            .distinct()
            .sorted(Comparator.comparing(freezes -> freezes.getFirst().terms(), PART_ORDER))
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
