package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.maintenance.PartGroup.Basis;
import com.nightjar.skyway.cli.maintenance.PartGroup.Part;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the split flights and closures in a cluster's history. An instance runs one search. */
final class PartGroupFinder {
  private static final int PAGE_PLAN_COUNT = 10_000;

  private static final Pattern NUMBERED_REFERENCE =
      Pattern.compile("(?s)(.+) \\((\\d{1,4})/(\\d{1,4})\\)");

  private record Label(String operator, String reference) {}

  private record Series(Label label, int partCount) {}

  private record NumberedPart(int number, Part part) {}

  private final SkywayClient client;
  private final Airspace airspace;
  private final Set<Label> flightLabels = new LinkedHashSet<>();
  private final Map<Series, List<NumberedPart>> partsBySeries = new LinkedHashMap<>();
  private final List<Part> linkedParts = new ArrayList<>();
  private final List<PartGroup> groups = new ArrayList<>();

  PartGroupFinder(SkywayClient client) {
    this.client = client;
    airspace = client.getAirspace();
  }

  /** Returns the groups that end after {@code nowNanos}. */
  List<PartGroup> findGroups(long nowNanos) {
    String after = null;
    do {
      ListingAnswer page = client.listRetainedHistory(after, PAGE_PLAN_COUNT);
      page.plans().forEach(this::indexPlan);
      after = page.nextAfter();
    } while (after != null);
    for (Label label : flightLabels) {
      List<ListedPlan> saved = client.findPlansWithContent(label.operator(), label.reference());
      addLinkedFlights(saved);
      addUnlinkedFlights(saved);
    }
    addRemainingParts();
    partsBySeries.forEach(this::addSeries);
    return groups.stream()
        .filter(group -> group.getWindow().endNanos() > nowNanos && group.isSplit())
        .toList();
  }

  private void indexPlan(ListedPlan listed) {
    Plan plan = getPlan(listed);
    Matcher numbered = NUMBERED_REFERENCE.matcher(plan.reference());
    boolean isActive = Boolean.TRUE.equals(listed.active()) && plan.findEnclosingWindow() != null;
    if (getLinks(plan).isEmpty() && numbered.matches()) {
      // A long name was cut to fit each part's own suffix, and the last suffix is the longest.
      String lastSuffix = " (%1$s/%1$s)".formatted(numbered.group(3));
      String name =
          References.truncateText(
              numbered.group(1), PlanValidator.MAX_LABEL_LENGTH - lastSuffix.length());
      if (isActive) {
        partsBySeries
            .computeIfAbsent(
                new Series(new Label(plan.operator(), name), Integer.parseInt(numbered.group(3))),
                _ -> new ArrayList<>())
            .add(
                new NumberedPart(Integer.parseInt(numbered.group(2)), new Part(listed.id(), plan)));
      }
    } else if (!getLinks(plan).isEmpty() || UnlinkedParts.isFull(plan, airspace)) {
      flightLabels.add(new Label(plan.operator(), plan.reference()));
      if (isActive && !getLinks(plan).isEmpty()) {
        linkedParts.add(new Part(listed.id(), plan));
      }
    }
  }

  private void addLinkedFlights(List<ListedPlan> saved) {
    // A part that was filed with targets or retried is listed under its id without them.
    Map<PlanId, ListedPlan> admittedByLink = new HashMap<>();
    for (ListedPlan listed : saved) {
      if (listed.status() == PlanStatus.ADMITTED && !getPlan(listed).reservations().isEmpty()) {
        Plan plan = getPlan(listed).withOptions(Plan.Options.DEFAULT);
        admittedByLink.put(listed.id(), listed);
        admittedByLink.put(
            client.computePlanId(
                plan.withEffects(plan.reservations(), plan.constraints(), List.of())),
            listed);
      }
    }
    List<List<Part>> releasedFlights = new ArrayList<>();
    for (List<PlanId> links :
        saved.stream().map(listed -> getLinks(getPlan(listed))).distinct().toList()) {
      List<Part> versions =
          links.stream()
              .flatMap(id -> Stream.ofNullable(admittedByLink.get(id)))
              .sorted(
                  Comparator.comparing(
                      listed -> Objects.requireNonNull(getPlan(listed).findFlightWindow())))
              .flatMap(listed -> Stream.ofNullable(findLastVersion(listed, links)))
              .toList();
      List<Part> parts = versions.stream().filter(PartGroupFinder::hasReservations).toList();
      if (versions.size() != links.size()
          || parts.stream().allMatch(part -> getLinks(part.plan()).isEmpty())) {
        continue;
      }
      if (parts.equals(versions)) {
        addLinkedGroup(parts);
      } else if (parts.equals(versions.subList(0, parts.size()))) {
        releasedFlights.add(parts);
      }
    }
    // A release cancels the last parts, but so does an operator whose extension has failed.
    for (List<Part> parts : releasedFlights) {
      if (isUngrouped(parts)) {
        addFlight(parts, Basis.INFERRED);
      }
    }
  }

  private void addFlight(List<Part> parts, Basis basis) {
    groups.add(PartGroup.ofFlight(parts, basis));
  }

  private boolean isUngrouped(List<Part> parts) {
    return Collections.disjoint(listGroupedIds(), parts.stream().map(Part::id).toList());
  }

  /** An extension shares its first parts with the shorter flight, so both become one group. */
  private void addLinkedGroup(List<Part> parts) {
    List<PartGroup> overlapping =
        groups.stream()
            .filter(group ->
                group.basis() == Basis.LINKED && !Collections.disjoint(group.parts(), parts))
            .toList();
    groups.removeAll(overlapping);
    Stream<Part> earlierParts = overlapping.stream().flatMap(group -> group.parts().stream());
    addFlight(Stream.concat(earlierParts, parts.stream()).distinct().toList(), Basis.LINKED);
  }

  private void addRemainingParts() {
    Set<PlanId> groupedIds = listGroupedIds();
    linkedParts.stream()
        .filter(part -> !groupedIds.contains(part.id()))
        .collect(
            Collectors.groupingBy(
                part -> getLinks(part.plan()), LinkedHashMap::new, Collectors.toList()))
        .forEach((_, parts) -> addFlight(parts, Basis.INCOMPLETE));
  }

  private void addUnlinkedFlights(List<ListedPlan> saved) {
    for (PartGroup group :
        new UnlinkedParts(saved, this::findActiveVersion, airspace).listGroups()) {
      if (isUngrouped(group.parts())) {
        groups.add(group);
      }
    }
  }

  private @Nullable Part findActiveVersion(ListedPlan listed) {
    return findLastVersion(listed, List.of()) instanceof Part part && hasReservations(part)
        ? part
        : null;
  }

  /** Two imports of one zone have the same references, and usually different windows. */
  private void addSeries(Series series, List<NumberedPart> parts) {
    Collection<List<NumberedPart>> imports =
        isComplete(series, parts)
            ? List.of(parts)
            : parts.stream()
                .collect(
                    Collectors.groupingBy(
                        numbered ->
                            Objects.requireNonNull(numbered.part().plan().findEnclosingWindow()),
                        TreeMap::new,
                        Collectors.toList()))
                .values();
    for (List<NumberedPart> members : imports) {
      groups.add(
          new PartGroup(
              series.label().reference(),
              members.stream()
                  .sorted(Comparator.comparingInt(NumberedPart::number))
                  .map(NumberedPart::part)
                  .toList(),
              isComplete(series, members) ? Basis.INFERRED : Basis.INCOMPLETE));
    }
  }

  private static boolean isComplete(Series series, List<NumberedPart> parts) {
    return Arrays.equals(
        parts.stream().mapToInt(NumberedPart::number).sorted().toArray(),
        IntStream.rangeClosed(1, series.partCount()).toArray());
  }

  /**
   * Follows the owner's amendments, up to a cancellation. One that states other {@code links} is of
   * another route.
   */
  private @Nullable Part findLastVersion(ListedPlan listed, List<PlanId> links) {
    Part part = new Part(listed.id(), getPlan(listed));
    for (PlanId nextId = listed.replacedBy(); nextId != null && hasReservations(part); ) {
      PlanAnswer answer = client.readPlan(nextId);
      Plan plan = Objects.requireNonNull(answer.plan());
      if (!plan.operator().equals(listed.operator())
          || !(getLinks(plan).isEmpty() || getLinks(plan).equals(links))) {
        return null;
      }
      part = new Part(nextId, plan);
      nextId = answer.replacedBy();
    }
    return listed.status() == PlanStatus.ADMITTED ? part : null;
  }

  private Set<PlanId> listGroupedIds() {
    return groups.stream()
        .flatMap(group -> group.parts().stream())
        .map(Part::id)
        .collect(Collectors.toSet());
  }

  private static boolean hasReservations(Part part) {
    return !part.plan().reservations().isEmpty();
  }

  private static List<PlanId> getLinks(Plan plan) {
    return plan.options().annotations().flightParts();
  }

  private static Plan getPlan(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan());
  }
}
