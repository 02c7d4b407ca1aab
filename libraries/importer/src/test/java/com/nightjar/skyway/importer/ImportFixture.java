package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs imports at a fixed time and expands their plans to triples. */
final class ImportFixture {
  /** A Wednesday. */
  static final Instant NOW = Instant.parse("2027-01-06T12:00:00Z");

  static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);

  record Triple(long cell, int layer, long slot) {}

  String reference;
  Instant start;
  Instant end;
  Double altitudeMeters;
  Double speed;
  Double groundMeters;
  AreaRole polygonRole;
  Margins margins = new Margins(0, 0, 0);
  Set<String> ignoredAttributes = Set.of();
  Double groundVariationMeters;
  String takeOffPoint;
  MissionOptions.FinishAction finishAction;
  Airframe airframe;
  VerticalSpeeds verticalSpeeds = VerticalSpeeds.DEFAULT;
  List<String> warnings;
  int zoneErrorCount;

  List<Plan> importText(String text) throws IOException {
    return importBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  List<Plan> importBytes(byte[] content) throws IOException {
    Importer importer =
        new Importer(
            AIRSPACE,
            new ImportOptions(
                start,
                end,
                altitudeMeters,
                speed,
                groundMeters,
                polygonRole,
                margins,
                ignoredAttributes,
                groundVariationMeters,
                new MissionOptions(takeOffPoint, finishAction, airframe),
                /* startsInAir= */ false,
                verticalSpeeds),
            NOW);
    warnings = List.of();
    List<Plan> plans = importer.importPlans(new ByteArrayInputStream(content), "acme", reference);
    warnings = importer.listWarnings();
    zoneErrorCount = importer.countZoneErrors();
    return plans;
  }

  static Set<Triple> expandTriples(List<Plan> plans) {
    return expandReservations(
        plans.stream().flatMap(plan -> plan.reservations().stream()).toList());
  }

  static Set<Triple> expandReservations(List<Reservation> reservations) {
    Set<Triple> triples = new HashSet<>();
    for (Reservation reservation : reservations) {
      for (long slot = AIRSPACE.getStartSlot(reservation.window());
          slot < AIRSPACE.getEndSlot(reservation.window());
          slot++) {
        for (int layer : BitSet.valueOf(new long[] {reservation.layerMask()}).stream().toArray()) {
          for (long cell : reservation.cells().stream().toArray()) {
            triples.add(new Triple(cell, layer, slot));
          }
        }
      }
    }
    return triples;
  }

  static List<Constraint.CellConstraint> listConstraints(List<Plan> plans) {
    return plans.stream()
        .flatMap(plan -> plan.constraints().stream())
        .map(Constraint.CellConstraint.class::cast)
        .toList();
  }

  static Set<Long> listClosedCells(List<Plan> plans) {
    return listConstraints(plans).stream()
        .flatMapToLong(constraint -> constraint.cells().stream())
        .boxed()
        .collect(Collectors.toSet());
  }

  static Triple createTriple(
      double latitude, double longitude, double heightMeters, double secondsAfterNow) {
    return new Triple(
        findCell(latitude, longitude),
        (int) (heightMeters / 30),
        (long) ((NOW.getEpochSecond() + secondsAfterNow) / 60));
  }

  static long findCell(double latitude, double longitude) {
    return Cells.H3.latLngToCell(latitude, longitude, AIRSPACE.getCellResolution());
  }

  static Window createWindow(String start, String end) {
    return Window.ofSeconds(
        Instant.parse(start).getEpochSecond(), Instant.parse(end).getEpochSecond());
  }

  static List<Integer> listLayers(
      Set<ImportFixture.Triple> triples, double latitude, double longitude) {
    return triples.stream()
        .filter(triple -> triple.cell() == findCell(latitude, longitude))
        .map(ImportFixture.Triple::layer)
        .distinct()
        .sorted()
        .toList();
  }

  Set<Triple> importTriples(String text) throws IOException {
    return expandTriples(importText(text));
  }
}
