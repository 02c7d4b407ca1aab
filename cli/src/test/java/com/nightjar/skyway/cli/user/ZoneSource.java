package com.nightjar.skyway.cli.user;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/** An operator's source "ch". Its zones are rectangles on one latitude, measured in units. */
record ZoneSource(SkywayClient client, String operator) {
  static final Map<String, Object> INVALID_ZONE =
      Map.of("type", "Feature", "geometry", Map.of("type", "Blob"));

  /** No filing time differs more from the service time. */
  private static final Duration CLOCK_MARGIN = Duration.ofMillis(250);

  private static final double LATITUDE = 46;
  private static final double UNIT_DEGREES = 0.02;

  /** Returns the feature over the units [start, end). An empty name or id is omitted. */
  static Map<String, Object> createZone(String name, String id, int start, int end) {
    return createZone(name, id, start, end, Map.of());
  }

  static Map<String, Object> createZone(
      String name, String id, int start, int end, Map<String, Object> times) {
    double west = start * UNIT_DEGREES;
    double east = end * UNIT_DEGREES;
    double[][] ring = {
      {west, LATITUDE},
      {east, LATITUDE},
      {east, LATITUDE + 0.002},
      {west, LATITUDE + 0.002},
      {west, LATITUDE}
    };
    Map<String, Object> properties = new HashMap<>(times);
    properties.put("name", name);
    return Map.of(
        "type",
        "Feature",
        "id",
        id,
        "properties",
        properties,
        "geometry",
        Map.of("type", "Polygon", "coordinates", new double[][][] {ring}));
  }

  /** Returns {@code zone} with its labels and an unreadable geometry. */
  static Map<String, Object> invalidateZone(Map<String, Object> zone) {
    Map<String, Object> invalidZone = new HashMap<>(zone);
    invalidZone.putAll(INVALID_ZONE);
    return invalidZone;
  }

  static Map<String, Object> createFile(List<Map<String, Object>> zones) {
    return Map.of("type", "FeatureCollection", "features", zones);
  }

  static long getCell(int unit) {
    return Cells.H3.latLngToCell(LATITUDE + 0.001, (unit + 0.5) * UNIT_DEGREES, 9);
  }

  static List<String> listActions(ZoneSyncAnswer answer) {
    return answer.changes().stream()
        .map(entry ->
            entry.action().name().toLowerCase(Locale.ROOT)
                + entry.reference().replace("zones/ch/", " "))
        .toList();
  }

  ZoneSyncAnswer syncZones(List<Map<String, Object>> zones) {
    return postSync(zones, Map.of());
  }

  ZoneSyncAnswer syncZones(List<Map<String, Object>> zones, Instant asOf) {
    return postSync(zones, Map.of("as_of", asOf));
  }

  /** Returns a time that follows every filing so far, and precedes every further one. */
  Instant readSeparatingTime() {
    Uninterruptibles.sleepUninterruptibly(CLOCK_MARGIN);
    Instant time = Instant.now();
    Uninterruptibles.sleepUninterruptibly(CLOCK_MARGIN);
    return time;
  }

  /** Changes the permits of each closure over {@code unit}. */
  void changePermits(int unit, UnaryOperator<Permits> edit) {
    listClosures(unit, Instant.now()).forEach(closure -> client.changePermits(closure.id(), edit));
  }

  List<ListedPlan> listClosures(int unit, Instant time) {
    return listPlans().stream()
        .filter(listed -> !listFreezes(List.of(listed), unit, time).isEmpty())
        .toList();
  }

  /** Returns what all closures over {@code unit} permit now, or null if it is open. */
  Permits readPermits(int unit) {
    return findPermits(listPlans(), unit, Instant.now());
  }

  List<ListedPlan> listPlans() {
    return client.listUnreplacedPlans(operator, null).plans();
  }

  static Permits findPermits(List<ListedPlan> plans, int unit, Instant time) {
    return listFreezes(plans, unit, time).stream()
        .map(Closures::getPermits)
        .reduce(Permits::intersectPermits)
        .orElse(null);
  }

  private static List<Constraint.CellConstraint> listFreezes(
      List<ListedPlan> plans, int unit, Instant time) {
    return plans.stream()
        .flatMap(listed -> Closures.listClosures(listed.plan()).stream())
        .filter(freeze ->
            freeze.cells().contains(getCell(unit))
                && freeze.window().getStartSeconds() <= time.getEpochSecond() + 1
                && freeze.window().getEndSeconds() > time.getEpochSecond())
        .toList();
  }

  private ZoneSyncAnswer postSync(List<Map<String, Object>> zones, Map<String, Object> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.putAll(
        Map.of(
            "operator",
            operator,
            "source",
            "ch",
            "zones",
            createFile(zones),
            "max_cancellations",
            10));
    return client.callNode(
        client.getCluster().topology().nodes().getFirst(),
        "/v1/zones/sync",
        ResponseJson.formatResponse(request),
        ZoneSyncAnswer.class);
  }
}
