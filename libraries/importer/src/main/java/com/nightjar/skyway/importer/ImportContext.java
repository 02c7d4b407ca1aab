package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that all stages of one import share, and the problems that they report.
 *
 * @param maxCellCount the limit of each {@link CellCover}
 * @param isFootprintOnly whether heights, times and restrictions are left unread
 * @param errorLabels the {@link PublishedZone#label} of each of {@code zoneErrors}
 * @param markers the points of a file that has closures
 */
record ImportContext(
    Airspace airspace,
    ImportOptions options,
    int maxCellCount,
    boolean isFootprintOnly,
    Set<String> warnings,
    List<RequestException> zoneErrors,
    List<String> errorLabels,
    List<ClosureGeometry.Marker> markers) {
  ImportContext(Airspace airspace, ImportOptions options, int maxCellCount) {
    this(
        airspace,
        options,
        maxCellCount,
        false,
        new LinkedHashSet<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** Returns a context that reads only footprints, and reports to this one. */
  ImportContext createFootprintContext() {
    return new ImportContext(
        airspace, options, maxCellCount, true, warnings, zoneErrors, errorLabels, markers);
  }

  CellCover createCellCover() {
    return new CellCover(airspace.getCellResolution(), maxCellCount);
  }

  void addWarning(String warning) {
    warnings.add(warning);
  }

  /** Reads an area. An invalid closure is reported and omitted, so that the others still apply. */
  Optional<Feature.Area> readArea(
      String name, String label, AreaRole role, Supplier<List<Volume>> volumeReader) {
    try {
      List<Volume> volumes = volumeReader.get();
      return volumes.isEmpty()
          ? Optional.empty()
          : Optional.of(new Feature.Area(name, role, volumes, ""));
    } catch (RequestException error) {
      if (role == AreaRole.RESERVATION) {
        throw error;
      }
      rejectZone(name, label, error);
      return Optional.empty();
    }
  }

  /**
   * Runs {@code reader}. If {@code mayBeZone}, its failure rejects only the feature {@code name}.
   */
  void readFeature(String name, String label, boolean mayBeZone, Runnable reader) {
    try {
      reader.run();
    } catch (RequestException error) {
      if (!mayBeZone) {
        throw error;
      }
      rejectZone(name, label, error);
    }
  }

  /** {@code name} is for the message, and {@code label} is the one that a valid zone would get. */
  void rejectZone(String name, String label, RequestException error) {
    errorLabels.add(label);
    zoneErrors.add(prefixError(name, error));
    addWarning("\"%.128s\" is NOT CLOSED: %s".formatted(name, error.getMessage()));
  }

  void rejectFile(String name, RequestException error) {
    errorLabels.add(PublishedZone.UNKNOWN_LABEL);
    zoneErrors.add(error);
    addWarning("the zones of %s are NOT CLOSED: %s".formatted(name, error.getMessage()));
  }

  static RequestException prefixError(String name, RequestException error) {
    return new RequestException(
        error.getCode(), "\"%.128s\": %s".formatted(name, error.getMessage()));
  }

  /** Converts a height above a take-off point of unknown elevation. */
  Height convertFromTakeOff(double meters) {
    addWarning(
        "heights are relative to the take-off point, and the ground is taken as level with it");
    return new Height(meters, Height.Reference.GROUND);
  }

  /** Returns a closure's limit above sea level, or null, which is unbounded, without a ground. */
  @Nullable Height findSeaLevelLimit(double meters) {
    if (options.groundElevationMeters() == null) {
      addWarning(
          "limits above sea level are taken as unbounded; --ground-elevation-m can close less");
      return null;
    }
    return new Height(meters, Height.Reference.SEA_LEVEL);
  }

  long getSlotSeconds() {
    return airspace.getConfig().slotSeconds();
  }
}
