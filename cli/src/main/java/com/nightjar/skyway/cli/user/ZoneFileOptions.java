package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.importer.ImportOptions;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of an import that apply to zones too. Add it as a picocli mixin. */
final class ZoneFileOptions {
  @Option(
      names = "--ground-elevation-m",
      paramLabel = "M",
      description =
          "The height of the ground above the file's reference: sea level or the WGS84 ellipsoid.")
  @Nullable Double groundElevationMeters;

  @Option(
      names = "--ground-variation-m",
      paramLabel = "M",
      description =
          "How far the ground under closures may lie above or below --ground-elevation-m. Default: 0 within 2 km, and otherwise any distance.")
  @Nullable Double groundVariationMeters;

  @Option(
      names = "--ignore-attributes",
      split = ",",
      paramLabel = "NAME",
      description = "Non-standard attributes or CSV columns that do not affect the airspace.")
  Set<String> ignoredAttributes = new HashSet<>();

  ImportOptions createOptions() {
    return ImportOptions.createForZones(
        groundElevationMeters, groundVariationMeters, ignoredAttributes);
  }
}
