package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PublishedZone;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The zones that defective files lack. {@link ZoneMatcher} does not see them, so it may have given
 * the closure of one to another zone. Such a match must not pass on exemptions.
 */
final class OmittedZones {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final ZoneMatcher matcher;
  private final FreezeComparison comparison;
  private final boolean hasUnknownLabel;
  private final Set<String> zoneLabels;
  private final Set<String> maskedLabels;

  /** Each of {@code labels} is a {@link PublishedZone#label}, or unknown. */
  OmittedZones(
      List<String> labels, String prefix, ZoneMatcher matcher, FreezeComparison comparison) {
    this.matcher = matcher;
    this.comparison = comparison;
    hasUnknownLabel = labels.contains(PublishedZone.UNKNOWN_LABEL);
    zoneLabels =
        labels.stream()
            .map(label -> SourceZone.createLabel(prefix, label))
            .collect(Collectors.toSet());
    maskedLabels = labels.stream().map(OmittedZones::maskNumbers).collect(Collectors.toSet());
  }

  /** Returns whether {@code part} would gain exemptions that may be those of an omitted zone. */
  boolean mayOwnExemptions(SourceZone zone, ZonePart part) {
    List<StoredClosure> closures =
        matcher.listPredecessors(zone).stream()
            .filter(closure -> !closure.permits.exemptOperators().isEmpty())
            .toList();
    if (!part.hasExemptions()
        || closures.stream()
            .anyMatch(closure -> comparison.containsFreezes(closure.plan, part.plan()))) {
      return false;
    }
    if (!part.keepsMostCells(part.outdated().isEmpty() ? part.ended() : part.outdated())) {
      return true;
    }
    var geometry = comparison.getGeometry(part.plan());
    if (closures.stream().anyMatch(closure -> closure.geometry.equals(geometry))) {
      return mayDifferOnlyInId(zone)
          && closures.stream().noneMatch(closure -> isPart(closure, zone));
    }
    return hasUnknownLabel
        || maskedLabels.contains(maskNumbers(zone.feature.label()))
        || closures.stream()
            .anyMatch(closure -> matcher.hasCloserClosure(closure, zone, zoneLabels));
  }

  /** The reference of a zone without valid namesakes lacks its id. */
  private boolean mayDifferOnlyInId(SourceZone zone) {
    return zone.isNamed && !zone.feature.id().isEmpty() && zoneLabels.contains(zone.reference);
  }

  private boolean isPart(StoredClosure closure, SourceZone zone) {
    return zone.parts.stream().anyMatch(part -> comparison.hasSameEffect(closure.plan, part));
  }

  /** Labels that differ only in their numbers may be those of a renumbered row. */
  private static String maskNumbers(String label) {
    return NUMBER.matcher(label).replaceAll("0");
  }
}
