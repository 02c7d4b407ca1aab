package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.nightjar.skyway.api.JsonDocument;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/** Reads the input of {@code skyway submit}: one plan, an array of plans, or JSON Lines. */
final class PlanFileReader {
  private static final int MAX_FILE_BYTES = 256 << 20;

  /** The error for a field with which the formats of {@code skyway import} usually start. */
  private static final Pattern IMPORT_FIELD_ERROR =
      Pattern.compile("(type|features|fileType|extents|title) is an unknown field");

  private PlanFileReader() {}

  /** Validates every plan, so that a mistake anywhere in the file saves nothing. */
  static List<Plan> readPlans(InputStream input, Airspace airspace) throws IOException {
    return readPlans(input, airspace, _ -> {});
  }

  /** {@code importErrors} gets each count of zones that a plan's import left open. */
  static List<Plan> readPlans(InputStream input, Airspace airspace, IntConsumer importErrors)
      throws IOException {
    PlanReader reader = new PlanReader(airspace.getConfig());
    List<Plan> plans = new ArrayList<>();
    byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    if (bytes.length > MAX_FILE_BYTES) {
      throw RequestException.createInvalid(
          "the input has more than the limit of %d bytes", MAX_FILE_BYTES);
    }
    JsonDocument document = JsonDocument.decodeBytes(bytes, bytes.length);
    try (JsonParser parser = ResponseJson.MAPPER.createParser(document.bytes())) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
          plans.add(readPlan(document, parser, reader, airspace, importErrors));
        }
      }
    } catch (JsonProcessingException error) {
      throw RequestException.createInvalid(
          "invalid JSON%s: %.200s",
          error.getLocation() == null ? "" : " at line " + error.getLocation().getLineNr(),
          error.getOriginalMessage());
    }
    if (plans.isEmpty()) {
      throw RequestException.createInvalid("the input has no plan");
    }
    return plans;
  }

  /** Reads a file, or standard input for "-", that has exactly one plan. */
  static Plan readOnePlan(Path file, Airspace airspace) throws IOException {
    try (InputStream input = InputFiles.openFile(file)) {
      List<Plan> plans = readPlans(input, airspace);
      if (plans.size() > 1) {
        throw RequestException.createInvalid("%s has %d plans, expected one", file, plans.size());
      }
      return plans.getFirst();
    }
  }

  private static Plan readPlan(
      JsonDocument document,
      JsonParser parser,
      PlanReader reader,
      Airspace airspace,
      IntConsumer importErrors)
      throws IOException {
    int lineNumber = parser.currentTokenLocation().getLineNr();
    try {
      Plan plan =
          reader.readPlan(
              JsonInput.openValue(document, parser, /* skipsUnknownFields= */ false), importErrors);
      PlanValidator.validatePlan(plan, airspace);
      return plan;
    } catch (RequestException error) {
      String hint =
          IMPORT_FIELD_ERROR.matcher(error.getMessage()).lookingAt()
              ? "; convert a route or zone file with 'skyway import' first"
              : "";
      throw new RequestException(
          error.getCode(),
          "the plan at line %d: %s%s".formatted(lineNumber, error.getMessage(), hint));
    }
  }
}
