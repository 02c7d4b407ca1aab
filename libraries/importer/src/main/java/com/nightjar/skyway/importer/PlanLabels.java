package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.Reservation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the references of one file's plans. Two flights with the same reference and triples would
 * be one plan, and count once.
 */
final class PlanLabels {
  /** The names that the readers and Google Earth give to a feature without one. */
  private static final Set<String> DEFAULT_NAMES =
      Set.of("mission", "route", "area", "operational intent", "Untitled Path", "Untitled Polygon");

  /** The further ones for a zone. */
  private static final Set<String> DEFAULT_ZONE_NAMES = Set.of("zone", "constraint");

  /** What identifies a plan among those with one stated reference. */
  private record Key(
      String reference, List<Reservation> reservations, List<Constraint> constraints) {}

  private final ImportContext context;
  private final @Nullable String reference;
  private final Map<String, Integer> countByName = new HashMap<>();
  private final Set<Key> usedKeys = new HashSet<>();

  /** {@code reference} is the label of all plans, or null for the names in the file. */
  PlanLabels(ImportContext context, @Nullable String reference) {
    this.context = context;
    this.reference = reference;
  }

  /** Returns the plans of {@code feature}, which {@code createPlans} creates from a reference. */
  List<Plan> labelPlans(Feature feature, Function<String, List<Plan>> createPlans) {
    if (reference == null) {
      String name = References.appendSuffix(deriveName(feature), "");
      return createPlans.apply(numberName(name, countByName.merge(name, 1, Integer::sum)));
    }
    List<Plan> plans = createPlans.apply(reference);
    List<Key> keys =
        plans.stream()
            .map(plan -> new Key(plan.reference(), plan.reservations(), plan.constraints()))
            .toList();
    if (keys.stream().anyMatch(usedKeys::contains)) {
      String name = numberName(reference, 1 + countByName.merge(reference, 1, Integer::sum));
      context.addWarning(
          "\"%.128s\" gets the reference \"%.128s\", which separates it from an earlier plan"
              .formatted(feature.name(), name));

      return createPlans.apply(name);
    }
    usedKeys.addAll(keys);
    return plans;
  }

  /** Returns {@code area} with what identifies it in a sync. */
  static PublishedZone createZone(Feature.Area area, List<Plan> plans) {
    String label = createLabel(area);
    String id = normalizeId(area.id());
    return new PublishedZone(label, !isDefaultName(area.name()) && !label.equals(id), id, plans);
  }

  /** Returns the {@link PublishedZone#label} of {@code feature}. */
  static String createLabel(Feature feature) {
    return createLabel(feature.name(), feature instanceof Feature.Area area ? area.id() : "");
  }

  static String createLabel(String name, String id) {
    return isDefaultName(name) && !id.isEmpty() ? normalizeId(id) : replaceSurrogates(name);
  }

  private static boolean isDefaultName(String name) {
    return DEFAULT_NAMES.contains(name) || DEFAULT_ZONE_NAMES.contains(name);
  }

  private static String normalizeId(String id) {
    return replaceSurrogates(id).replaceAll("\\p{Cc}", " ");
  }

  private static String replaceSurrogates(String text) {
    return text.replaceAll("\\p{Cs}", "?");
  }

  private static String numberName(String name, int number) {
    return number == 1 ? name : "#" + number + " " + name;
  }

  /** An unnamed flight gets a checksum of its geometry, which separates it from other files'. */
  private static String deriveName(Feature feature) {
    if (feature.isClosure()) {
      return References.escapePartNumber(replaceSurrogates(feature.name()));
    }
    if (!DEFAULT_NAMES.contains(feature.name())) {
      return replaceSurrogates(feature.name());
    }
    Stream<String> elements =
        switch (feature) {
          case Feature.Route route ->
              route.waypoints().stream()
                  .map(point ->
                      point.location().lat
                          + " "
                          + point.location().lng
                          + formatHeight(point.height()));
          case Feature.Area area ->
              area.volumes().stream()
                  .map(volume ->
                      volume.shape().geometry().toText()
                          + volume.shape().marginMeters()
                          + formatHeight(volume.lower())
                          + formatHeight(volume.upper()));
        };
    CRC32 checksum = new CRC32();
    elements.forEach(element -> checksum.update(element.getBytes(StandardCharsets.UTF_8)));
    return "%s %08x".formatted(feature.name(), checksum.getValue());
  }

  private static String formatHeight(@Nullable Height height) {
    return height == null ? ";" : " " + height.meters() + ";";
  }
}
