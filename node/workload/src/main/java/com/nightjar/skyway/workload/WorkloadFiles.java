package com.nightjar.skyway.workload;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.TimeFormat;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes and opens workload directories: {@code airspace.json} and {@code plans.jsonl}. */
public final class WorkloadFiles {
  public static final String AIRSPACE_FILE_NAME = "airspace.json";
  public static final String PLANS_FILE_NAME = "plans.jsonl";
  private static final TimeFormat TIME_FORMAT = new TimeFormat.Relative(0);
  private static final PlanWriter PLAN_WRITER = new PlanWriter(TIME_FORMAT, null);
  private static final List<String> FIELDS =
      List.of("at_ms", "region", "plan", "replaces_references", "operator", "occupancy");
  private static final List<String> REQUIRED_FIELDS = List.of("at_ms", "region");
  private static final int BUFFER_BYTES = 1 << 20;

  private WorkloadFiles() {}

  /** Writes all of {@code workload} to {@code directory}, and returns the number of operations. */
  public static long writeWorkload(Workload workload, Path directory) throws IOException {
    Files.createDirectories(directory);
    AirspaceJson.writeFile(directory.resolve(AIRSPACE_FILE_NAME), workload.getAirspace());
    long operationCount = 0;
    try (JsonGenerator generator =
        new JsonFactory()
            .setRootValueSeparator(null)
            .createGenerator(
                new BufferedOutputStream(
                    Files.newOutputStream(directory.resolve(PLANS_FILE_NAME)), BUFFER_BYTES))) {
      for (Operation next = workload.readOperation();
          next != null;
          next = workload.readOperation()) {
        writeOperation(generator, next);
        operationCount++;
      }
    }
    return operationCount;
  }

  /** Opens the operations of {@code part}, which has all or none of each operator's. */
  public static Workload openWorkload(Path directory, Part part) throws IOException {
    AirspaceConfig airspace =
        AirspaceJson.readFile(directory.resolve(AIRSPACE_FILE_NAME)).getConfig();
    return new FileWorkload(directory.resolve(PLANS_FILE_NAME), airspace, part);
  }

  /** Visits the operations of {@code file} whose line {@code isSelected} accepts. */
  static void visitOperations(
      Path file, AirspaceConfig airspace, Predicate<String> isSelected, Consumer<Operation> visitor)
      throws IOException {
    try (FileWorkload workload = new FileWorkload(file, airspace, Part.WHOLE)) {
      while (workload.readLine(isSelected) instanceof Operation operation) {
        visitor.accept(operation);
      }
    }
  }

  private static void writeOperation(JsonGenerator generator, Operation operation)
      throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("at_ms", operation.atMicros() / 1000.0);
    generator.writeStringField("region", operation.region());
    switch (operation) {
      case Operation.Submit submit -> {
        generator.writeFieldName("plan");
        PLAN_WRITER.writePlan(generator, submit.plan());
        if (!submit.targetReferences().isEmpty()) {
          generator.writeArrayFieldStart("replaces_references");
          for (String reference : submit.targetReferences()) {
            generator.writeString(reference);
          }
          generator.writeEndArray();
        }
      }
      case Operation.Read read -> {
        generator.writeStringField("operator", read.operator());
        generator.writeFieldName("occupancy");
        new AreaRequest(read.cells(), read.window()).writeArea(generator, TIME_FORMAT);
      }
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  private static Operation readOperation(JsonInput input, PlanReader planReader)
      throws IOException {
    long atMicros = 0;
    String region = "";
    String operator = "";
    Plan plan = null;
    AreaRequest area = null;
    List<String> targets = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "at_ms" -> atMicros = Math.round(input.readDouble() * 1000);
        case "region" -> region = input.readString();
        case "plan" -> plan = planReader.readPlan(input);
        case "replaces_references" -> targets = input.readList(JsonInput::readString);
        case "operator" -> operator = input.readString();
        case "occupancy" ->
            area = AreaRequest.readArea(input, TIME_FORMAT, CellExpander.INFERRED_RESOLUTION);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    if (plan != null && area == null) {
      return new Operation.Submit(atMicros, region, plan, targets);
    }
    if (plan == null && area != null) {
      fields.requireFields(List.of("operator"));
      return new Operation.Read(atMicros, region, operator, area.cells(), area.window());
    }
    throw RequestException.createInvalid("expected exactly one of the fields plan and occupancy");
  }

  private static final class FileWorkload implements Workload {
    private final Path path;
    private final AirspaceConfig airspace;
    private final Part part;
    private final PlanReader planReader;
    private final BufferedReader reader;
    private long lineNumber;

    FileWorkload(Path path, AirspaceConfig airspace, Part part) throws IOException {
      this.path = path;
      this.airspace = airspace;
      this.part = part;
      planReader = new PlanReader(airspace, TIME_FORMAT);
      reader = Files.newBufferedReader(path);
    }

    @Override
    public AirspaceConfig getAirspace() {
      return airspace;
    }

    @Override
    public Predicate<String> createTargetFilter() throws IOException {
      Set<String> references = new HashSet<>();
      visitOperations(
          path,
          airspace,
          line -> line.contains("replaces_references"),
          operation -> {
            if (operation instanceof Operation.Submit submit
                && part.containsOperator(submit.operator())) {
              references.addAll(submit.targetReferences());
            }
          });
      return references::contains;
    }

    @Override
    public @Nullable Operation readOperation() {
      return readLine(line -> !line.isBlank());
    }

    /** Returns the next operation of the part whose line {@code isSelected} accepts. */
    private @Nullable Operation readLine(Predicate<String> isSelected) {
      try {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          lineNumber++;
          if (isSelected.test(line)) {
            Operation operation =
                JsonInput.parseDocument(
                    line.getBytes(StandardCharsets.UTF_8),
                    input -> WorkloadFiles.readOperation(input, planReader));
            if (part.containsOperator(operation.operator())) {
              return operation;
            }
          }
        }
        return null;
      } catch (RequestException exception) {
        throw RequestException.createInvalid(
            "%s line %d: %s", path, lineNumber, exception.getMessage());
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot read %s: %s".formatted(path, exception), exception);
      }
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }
}
