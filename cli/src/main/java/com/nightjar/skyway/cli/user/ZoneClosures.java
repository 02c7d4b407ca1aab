package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.References;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the closures that a {@link ZoneSync} has filed for one zone. */
final class ZoneClosures {
  /** An order number displaces the end of a long name, but not these code points. */
  private static final int COMPARED_LENGTH = 100;

  private record Outline(CellSet cells, long layerMask) {}

  private ZoneClosures() {}

  /**
   * Returns the unreplaced parts of the zone of {@code closure}. They share an outline, but can
   * differ in their qualifiers and order numbers. A part that has ended also keeps its zone's
   * earlier name or outline.
   */
  static List<ListedPlan> listParts(SkywayClient client, Plan closure) {
    String owner = closure.operator();
    String reference = References.removePartNumber(closure.reference());
    List<ListedPlan> parts = new ArrayList<>(PlanSelector.findClosures(client, owner, reference));
    Set<Outline> outlines =
        Stream.concat(Stream.of(closure), parts.stream().map(ZoneClosures::getPlan))
            .flatMap(plan -> listOutlines(plan).stream())
            .collect(Collectors.toSet());
    String name = getComparedName(reference);
    String sourcePrefix =
        reference.substring(0, reference.indexOf('/', ZoneSync.REFERENCE_PREFIX.length()) + 1);
    long nowSeconds = client.readServiceTime().getEpochSecond();
    boolean hasEnded =
        parts.stream()
            .map(part -> Objects.requireNonNull(getPlan(part).findEnclosingWindow()))
            .allMatch(window -> window.getEndSeconds() <= nowSeconds);
    Predicate<ListedPlan> isOfZone =
        listed -> {
          boolean hasName =
              getComparedName(References.removePartNumber(listed.reference())).equals(name);
          return Collections.disjoint(outlines, listOutlines(getPlan(listed)))
              ? hasEnded && hasName && overlapsOutline(getPlan(listed), outlines)
              : hasEnded || hasName;
        };
    (hasEnded ? Stream.of(sourcePrefix) : Stream.of(name, sourcePrefix + "#"))
        .flatMap(prefix ->
            readListing(after -> client.listUnreplacedPlans(owner, prefix, after)).stream())
        .filter(isOfZone)
        .map(listed -> References.removePartNumber(listed.reference()))
        .filter(other -> !other.equals(reference))
        .distinct()
        .flatMap(other -> PlanSelector.findClosures(client, owner, other).stream())
        .filter(isOfZone)
        .forEach(parts::add);
    return parts;
  }

  /** Returns the parts of the zone {@code reference} that the last replacement has replaced. */
  static List<ListedPlan> listLastReplacedParts(
      SkywayClient client, String owner, String reference) {
    List<ListedPlan> replaced =
        readListing(after -> client.listAdmittedPlans(owner, reference, after)).stream()
            .filter(listed ->
                listed.replacedBy() != null
                    && reference.equals(References.removePartNumber(listed.reference())))
            .toList();
    String lastPosition =
        replaced.stream()
            .map(listed -> Objects.requireNonNull(listed.replacedPosition()))
            .max(Comparator.naturalOrder())
            .orElse("");
    return replaced.stream()
        .filter(listed -> lastPosition.equals(listed.replacedPosition()))
        .toList();
  }

  private static boolean overlapsOutline(Plan plan, Set<Outline> outlines) {
    CellSet cells = PlanParts.listCells(plan);
    return outlines.stream().anyMatch(outline -> outline.cells().overlapsCells(cells));
  }

  private static String getComparedName(String reference) {
    return References.truncateText(
        References.removeQualifier(References.removeOrderNumber(reference)), COMPARED_LENGTH);
  }

  private static Plan getPlan(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan());
  }

  private static List<Outline> listOutlines(Plan plan) {
    return Closures.listClosures(plan).stream()
        .map(closure -> new Outline(closure.cells(), Closures.getClosedLayers(closure)))
        .toList();
  }

  private static List<ListedPlan> readListing(Function<@Nullable String, ListingAnswer> readPage) {
    List<ListedPlan> plans = new ArrayList<>();
    ZoneSync.readPages(readPage, plans::add);
    return plans;
  }
}
