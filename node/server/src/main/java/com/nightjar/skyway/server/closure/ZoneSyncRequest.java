package com.nightjar.skyway.server.closure;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request to make the closures of one source equal to the zones of a file.
 *
 * @param file in any format of zones that the importer reads
 * @param asOfNanos the service time at which the request was first sent, or null for its arrival
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the file.
public record ZoneSyncRequest(
    String operator,
    String source,
    byte[] file,
    boolean isDryRun,
    @Nullable Integer maxCancellationCount,
    @Nullable Double groundElevationMeters,
    @Nullable Double groundVariationMeters,
    Set<String> ignoredAttributes,
    @Nullable Long asOfNanos) {
  private static final List<String> FIELDS =
      List.of(
          "operator",
          "source",
          "zones",
          "zones_base64",
          "dry_run",
          "max_cancellations",
          "ground_elevation_m",
          "ground_variation_m",
          "ignore_attributes",
          "as_of");

  public static ZoneSyncRequest readRequest(JsonInput input) throws IOException {
    String operator = "";
    String source = "";
    byte[] file = {};
    boolean isDryRun = false;
    Integer maxCancellationCount = null;
    Double groundElevationMeters = null;
    Double groundVariationMeters = null;
    Set<String> ignoredAttributes = Set.of();
    Long asOfNanos = null;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "operator" -> operator = input.readString();
        case "source" -> source = input.readString();
        case "zones" -> file = encodeFile(input.readTree());
        case "zones_base64" -> file = decodeBase64(input.readString());
        case "dry_run" -> isDryRun = input.readBoolean();
        case "max_cancellations" -> maxCancellationCount = input.readInt(0, Integer.MAX_VALUE);
        case "ground_elevation_m" -> groundElevationMeters = input.readDouble();
        case "ground_variation_m" -> groundVariationMeters = input.readDouble();
        case "ignore_attributes" ->
            ignoredAttributes = Set.copyOf(input.readList(JsonInput::readString));
        case "as_of" -> asOfNanos = input.readTimeNanos();
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(List.of("operator", "source"));
    if (fields.hasField("zones") == fields.hasField("zones_base64")) {
      throw RequestException.createInvalid("expected either zones or zones_base64");
    }
    return new ZoneSyncRequest(
        operator,
        source,
        file,
        isDryRun,
        maxCancellationCount,
        groundElevationMeters,
        groundVariationMeters,
        ignoredAttributes,
        asOfNanos);
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException error) {
      throw RequestException.createInvalid(
          "zones_base64 is not Base64: %s", String.valueOf(error.getMessage()));
    }
  }

  /** A string is the text of a file, such as XML. */
  private static byte[] encodeFile(JsonNode zones) {
    return zones.isTextual()
        ? zones.textValue().getBytes(StandardCharsets.UTF_8)
        : ResponseJson.formatResponse(zones);
  }
}
