package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.importer.AreaRole;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.Importer;
import com.nightjar.skyway.importer.Margins;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.PlanValidator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an area. Add it as a picocli mixin. */
final class AreaOptions {
  @Option(
      names = "--at",
      paramLabel = "LAT,LNG",
      description = "A point in degrees, latitude first.")
  private @Nullable String center;

  @Option(
      names = "--radius-m",
      paramLabel = "M",
      description = "The radius around --at. Default: 0.")
  private @Nullable Double radiusMeters;

  @Option(
      names = "--area",
      paramLabel = "FILE",
      description =
          "A file with polygons, circles or closed lines, in any format of 'skyway import'.")
  private @Nullable Path areaFile;

  @Option(names = "--cells", split = ",", paramLabel = "CELL", description = "H3 cells.")
  private @Nullable List<String> cells;

  @Option(
      names = "--ignore-attributes",
      split = ",",
      paramLabel = "NAME",
      description = "Non-standard attributes in --area that do not affect its size.")
  private Set<String> ignoredAttributes = new HashSet<>();

  boolean isPresent() {
    return Stream.of(center, radiusMeters, areaFile, cells).anyMatch(Objects::nonNull);
  }

  /** Returns every cell that the area touches. */
  CellSet coverArea(Airspace airspace, WindowOptions times, Output output) throws IOException {
    return coverArea(airspace, times.getStart(), times.getEnd(), output);
  }

  /** Returns every cell that the area touches within the booking horizon. */
  CellSet coverArea(Airspace airspace, Instant now, Output output) throws IOException {
    return coverArea(airspace, now, now.plusSeconds(PlanValidator.MAX_FUTURE_SECONDS), output);
  }

  private CellSet coverArea(Airspace airspace, Instant start, Instant end, Output output)
      throws IOException {
    if (Stream.of(center, areaFile, cells).filter(Objects::nonNull).count() != 1) {
      throw new UsageException("expected exactly one of --at, --area and --cells");
    }
    if (center != null) {
      double[] degrees = parsePoint("--at", center);
      return Importer.coverCircle(
          degrees[0], degrees[1], Objects.requireNonNullElse(radiusMeters, 0.0), airspace);
    }
    if (radiusMeters != null) {
      throw new UsageException("--radius-m needs --at");
    }
    if (cells != null) {
      return new CellExpander()
          .expandArea(
              CellSet.of(cells.stream().mapToLong(AreaOptions::parseCell).toArray()),
              airspace.getCellResolution());
    }
    Importer importer =
        new Importer(
            airspace,
            new ImportOptions(
                start, end, null, null, null, AreaRole.CLOSURE, Margins.DEFAULT, ignoredAttributes),
            start);
    try (InputStream input = InputFiles.openFile(Objects.requireNonNull(areaFile))) {
      return importer.coverAreas(input);
    } finally {
      importer.listWarnings().forEach(output::printWarning);
    }
  }

  /** Returns the latitude and longitude of the value of an option. */
  static double[] parsePoint(String optionName, String point) {
    if (!point.matches("\\s*[+-]?\\d+(\\.\\d+)?\\s*,\\s*[+-]?\\d+(\\.\\d+)?\\s*")) {
      throw new UsageException(
          "%s is \"%s\", expected latitude,longitude such as 32.777,-96.797", optionName, point);
    }
    return Arrays.stream(point.split(",")).mapToDouble(Double::parseDouble).toArray();
  }

  private static long parseCell(String text) {
    if (!text.matches("\\p{XDigit}{15}")) {
      throw new UsageException(
          "--cells has \"%s\", expected an H3 cell such as 8926cb91287ffff", text);
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}
