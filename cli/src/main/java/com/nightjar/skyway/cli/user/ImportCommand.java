package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.AirspaceGrid;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.TimeFormat;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.importer.Airframe;
import com.nightjar.skyway.importer.AreaRole;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.Importer;
import com.nightjar.skyway.importer.Margins;
import com.nightjar.skyway.importer.MissionOptions;
import com.nightjar.skyway.importer.VerticalSpeeds;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the plans for a route or zone file. */
@Command(
    name = "import",
    description = {
      "Converts a file to plans and prints them as JSON Lines for 'skyway submit'. It needs no cluster.",
      "Flights: GeoJSON, KML, KMZ, GPX, QGroundControl, Mission Planner, DJI WPML, Litchi CSV, ASTM F3548.",
      "Zones: ED-269, ED-318, ASTM F3548, GeoJSON, KML, FAA flight restrictions and facility maps."
    })
public final class ImportCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  private Path file;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      required = true,
      description = "The operator of the plans.")
  private String operator;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "The label of the plans. Default: the names in the file.")
  private @Nullable String reference;

  @Option(
      names = "--airspace",
      paramLabel = "FILE",
      description = "The cluster's airspace.json. Default: the default airspace.")
  private @Nullable Path airspaceFile;

  @Option(
      names = "--start",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The take-off, or the start of a closure: " + TimeConverter.FORMATS + ".")
  private @Nullable Instant start;

  @Option(
      names = "--end",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The latest landing, or the end of a closure.")
  private @Nullable Instant end;

  @Option(
      names = "--altitude-m",
      paramLabel = "M",
      description = "The height above ground of routes that have no heights.")
  private @Nullable Double altitudeMeters;

  @Option(names = "--speed-mps", paramLabel = "V", description = "The ground speed of routes.")
  private @Nullable Double speedMetersPerSecond;

  @Option(
      names = "--climb-mps",
      paramLabel = "V",
      description = "The lowest rate of climb. Default: ${DEFAULT-VALUE}.")
  private double climbMetersPerSecond = VerticalSpeeds.DEFAULT.climb();

  @Option(
      names = "--descent-mps",
      paramLabel = "V",
      description = "The lowest rate of descent, landing included. Default: ${DEFAULT-VALUE}.")
  private double descentMetersPerSecond = VerticalSpeeds.DEFAULT.descent();

  @Mixin private ZoneFileOptions zoneOptions;

  @Option(
      names = "--take-off-point",
      paramLabel = "POINT",
      description =
          "Where a DJI or Litchi mission takes off: LATITUDE,LONGITUDE or first-waypoint.")
  private @Nullable String takeOffPoint;

  @Option(
      names = "--finish-action",
      paramLabel = "ACTION",
      description = "How a Litchi mission ends: land or return. Default: both are covered.")
  private MissionOptions.@Nullable FinishAction finishAction;

  @Option(
      names = "--airframe",
      paramLabel = "TYPE",
      description =
          "For a MAVLink mission that names none: rotorcraft, fixed_wing or vtol. Default: all are covered.")
  private @Nullable Airframe airframe;

  @Option(
      names = "--polygons",
      paramLabel = "ROLE",
      description = "closure or reservation. Default: closure in GeoJSON, skipped in KML.")
  private @Nullable AreaRole polygonRole;

  @Option(
      names = "--noise-db",
      paramLabel = "DB",
      description = "The noise of flights, 0 to 120. Default: the airspace's default_noise_db.")
  private @Nullable Integer noiseDb;

  @Option(
      names = "--emergency",
      description = "Marks flights as emergencies, which needs scope emergency to submit.")
  private boolean isEmergency;

  @Option(
      names = "--aircraft-id",
      paramLabel = "TEXT",
      description = "The registration of the aircraft. Other operators do not see it.")
  private String aircraftId = "";

  @Option(
      names = "--contact",
      paramLabel = "TEXT",
      description = "Whom to call in an incident. Other operators do not see it.")
  private String contact = "";

  @Option(
      names = "--starts-in-air",
      description = "Omit the take-off, for a diversion with 'skyway amend --route'.")
  private boolean startsInAir;

  @Option(
      names = "--units",
      paramLabel = "N",
      description = "The units of capacity that flights take. Default: 1.")
  private int units = 1;

  @Option(
      names = "--horizontal-margin-m",
      paramLabel = "M",
      description = "Reserved on each side of flights. Default: ${DEFAULT-VALUE}.")
  private double horizontalMarginMeters = Margins.DEFAULT.horizontalMeters();

  @Option(
      names = "--vertical-margin-m",
      paramLabel = "M",
      description = "Reserved above and below flights. Default: ${DEFAULT-VALUE}.")
  private double verticalMarginMeters = Margins.DEFAULT.verticalMeters();

  @Option(
      names = "--time-margin-s",
      paramLabel = "S",
      description = "Reserved before and after each part of flights. Default: ${DEFAULT-VALUE}.")
  private double timeMarginSeconds = Margins.DEFAULT.seconds();

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange("--units", units, 1, PlanValidator.MAX_UNITS);
    if (noiseDb != null) {
      UsageException.requireRange("--noise-db", noiseDb, 0, Noise.MAX_DECIBELS);
    }
    Airspace airspace =
        airspaceFile == null
            ? new Airspace(AirspaceConfig.DEFAULT)
            : AirspaceJson.readFile(airspaceFile);
    Importer importer =
        new Importer(
            airspace,
            new ImportOptions(
                start,
                end,
                altitudeMeters,
                speedMetersPerSecond,
                zoneOptions.groundElevationMeters,
                polygonRole,
                new Margins(horizontalMarginMeters, verticalMarginMeters, timeMarginSeconds),
                zoneOptions.ignoredAttributes,
                zoneOptions.groundVariationMeters,
                new MissionOptions(takeOffPoint, finishAction, airframe),
                startsInAir,
                new VerticalSpeeds(climbMetersPerSecond, descentMetersPerSecond)),
            Instant.now());
    List<Plan> plans;
    try (InputStream input = InputFiles.openFile(file)) {
      plans = importer.importPlans(input, operator, reference);
    } finally {
      importer.listWarnings().forEach(warning -> Output.printWarning(command, warning));
    }
    // The grid makes a cluster with other settings refuse the plans.
    PlanWriter writer = new PlanWriter(TimeFormat.RFC_3339, AirspaceGrid.of(airspace.getConfig()));
    PrintWriter standardOutput = command.commandLine().getOut();
    for (Plan plan : plans) {
      ObjectNode json =
          (ObjectNode) ResponseJson.MAPPER.readTree(writer.formatPlan(applyFlightOptions(plan)));
      // A shell reports only the last exit code of a pipeline, so the plans carry this one.
      if (importer.countZoneErrors() > 0) {
        json.put(PlanReader.IMPORT_ERRORS_FIELD, importer.countZoneErrors());
      }
      standardOutput.println(Output.formatJson(json));
    }
    if (standardOutput.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return importer.countZoneErrors() > 0 ? CommandLine.ExitCode.SOFTWARE : CommandLine.ExitCode.OK;
  }

  private Plan applyFlightOptions(Plan plan) {
    return plan.reservations().isEmpty()
        ? plan
        : new Plan(
            plan.operator(),
            plan.reference(),
            units,
            Objects.requireNonNullElse(noiseDb, Noise.UNSTATED),
            isEmergency,
            plan.reservations(),
            plan.constraints(),
            plan.replaces(),
            Plan.Options.DEFAULT.withAircraft(Aircraft.createIfStated(aircraftId, contact)));
  }
}
