package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts all files of one source to closures. The ground elevation is judged against the zones of
 * all files. An invalid file counts as an invalid zone, so it keeps no other file's zones open. The
 * limits on size apply to each file. An instance is for one thread and one sync.
 */
public final class ZoneImporter {
  /** Opens a file. */
  public interface Input {
    InputStream openStream() throws IOException;
  }

  private record ZoneFile(String name, ImportContext context, List<Feature> zones) {}

  private final Airspace airspace;
  private final ImportOptions options;
  private final Instant now;
  private final List<ZoneFile> files = new ArrayList<>();

  /** {@code now} is the start of the zones that are already in force. */
  public ZoneImporter(Airspace airspace, ImportOptions options, Instant now) {
    this.airspace = airspace;
    this.options = options;
    this.now = now;
  }

  /** {@code name} identifies the file in messages. */
  public void readFile(String name, Input input) {
    readFile(name, input, FeatureReader.MAX_FILE_BYTES);
  }

  /** Does the same with a lower limit on the size of the extracted file. */
  public void readFile(String name, Input input, int maxFileBytes) {
    ImportContext context = new ImportContext(airspace, options, CellCover.MAX_CELL_COUNT);
    List<Feature> zones = new ArrayList<>();
    try (InputStream stream = input.openStream()) {
      for (Feature feature : FeatureReader.readFeatures(stream, context, maxFileBytes)) {
        if (feature.isClosure()) {
          zones.add(feature);
        } else {
          context.rejectZone(
              feature.name(),
              PlanLabels.createLabel(feature),
              RequestException.createInvalid("it is a flight, expected a zone"));
        }
      }
    } catch (IOException error) {
      context.rejectFile(
          name, RequestException.createInvalid("the file is unreadable: %.200s", error));
    } catch (RequestException error) {
      context.rejectFile(name, error);
    }
    files.add(new ZoneFile(name, context, zones));
  }

  /**
   * Returns the valid zones. Raises the first error if none is in force.
   *
   * @param allowsNoZones whether the files may all be valid and without a restricted zone
   */
  public List<PublishedZone> createZones(String operator, boolean allowsNoZones) {
    List<Feature> allZones = files.stream().flatMap(file -> file.zones().stream()).toList();
    List<PublishedZone> zones = new ArrayList<>();
    for (ZoneFile file : files) {
      try {
        List<PublishedZone> fileZones = new ArrayList<>();
        new Importer(file.context(), now)
            .convertFeatures(
                file.zones(),
                allZones,
                operator,
                null,
                (zone, plans) -> fileZones.add(PlanLabels.createZone((Feature.Area) zone, plans)));
        zones.addAll(fileZones);
      } catch (RequestException error) {
        file.context().rejectFile(file.name(), error);
      }
    }
    boolean hasNoPlans = zones.stream().allMatch(zone -> zone.plans().isEmpty());
    for (ZoneFile file : files) {
      if (hasNoPlans && !file.context().zoneErrors().isEmpty()) {
        RequestException error = file.context().zoneErrors().getFirst();
        throw new RequestException(error.getCode(), file.name() + ": " + error.getMessage());
      }
    }
    if (allZones.isEmpty() && !allowsNoZones) {
      throw RequestException.createInvalid(
          "the files have no restricted zone; if they are complete, pass --max-cancellations");
    }
    return zones;
  }

  /**
   * Returns a {@link PublishedZone#label}, or {@link PublishedZone#UNKNOWN_LABEL}, for each zone,
   * volume, page and file that was left out, and stays open.
   */
  public List<String> listErrorLabels() {
    return files.stream().flatMap(file -> file.context().errorLabels().stream()).toList();
  }

  /** Returns what was assumed, skipped or cut. It is valid after a failure too. */
  public List<String> listWarnings() {
    return files.stream().flatMap(file -> file.context().warnings().stream()).distinct().toList();
  }
}
