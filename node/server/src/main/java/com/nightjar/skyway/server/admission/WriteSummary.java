package com.nightjar.skyway.server.admission;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** The fields of a plan, a flight or an amendment that decide whether it is urgent. */
public final class WriteSummary {
  /** An amendment whose route begins within this time is taken to be in the air. */
  private static final Duration MAX_AIRBORNE_LEAD = Duration.ofMinutes(2);

  private static final JsonFactory JSON = new JsonFactory();

  private boolean hasRoute;
  private boolean hasTarget;
  private boolean isEmergency;
  private boolean changesAirspace;
  private Instant routeStart = Instant.MAX;

  public WriteSummary(boolean hasTarget, boolean isEmergency) {
    this.hasTarget = hasTarget;
    this.isEmergency = isEmergency;
  }

  /** Reads a request's body without validating it. One that is not JSON counts as a new flight. */
  public static WriteSummary readJson(byte[] body, int length, boolean isAmendment) {
    WriteSummary summary = new WriteSummary(isAmendment, /* isEmergency= */ false);
    summary.changesAirspace = isAmendment;
    try (JsonParser parser = JSON.createParser(body, 0, length)) {
      parser.nextToken();
      summary.readFields(parser);
      return summary;
    } catch (IOException | RequestException _) {
      return new WriteSummary(/* hasTarget= */ false, /* isEmergency= */ false)
          .addRoute(Instant.MAX);
    }
  }

  /** States that the write constrains, withdraws or amends, unlike a plain cancellation. */
  public WriteSummary setChangesAirspace(boolean value) {
    changesAirspace = value;
    return this;
  }

  /** Adds a reservation, or coordinates, and returns this summary. */
  public WriteSummary addRoute(Instant start) {
    hasRoute = true;
    if (start.isBefore(routeStart)) {
      routeStart = start;
    }
    return this;
  }

  /** An emergency of a caller without that scope is urgent too, but only gets its 403 sooner. */
  public boolean isUrgent(Instant now) {
    return (changesAirspace && !hasRoute)
        || isEmergency
        || (hasTarget && countsAsBegun(routeStart, now));
  }

  /** Returns whether a flight whose route begins at {@code start} may be in the air. */
  public static boolean countsAsBegun(Instant start, Instant now) {
    return start.isBefore(now.plus(MAX_AIRBORNE_LEAD));
  }

  private void readFields(JsonParser parser) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (name.equals("plan") && token == JsonToken.START_OBJECT) {
        readFields(parser);
      } else if (name.equals("reservations") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          hasRoute = true;
          readFields(parser);
        }
      } else if (name.equals("replaces") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          hasTarget = true;
        }
      } else if (name.equals("constraints") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          changesAirspace = true;
          parser.skipChildren();
        }
      } else if (name.equals("start") && token == JsonToken.VALUE_STRING) {
        var _ = addRoute(Instant.EPOCH.plusNanos(Rfc3339.parseTime(name, parser.getText())));
      } else {
        hasRoute |= name.equals("coordinates") && token != JsonToken.VALUE_NULL;
        changesAirspace |= name.equals("unless_started") && token == JsonToken.VALUE_TRUE;
        changesAirspace |= name.equals("change") && token == JsonToken.START_OBJECT;
        isEmergency |= name.equals("emergency") && token == JsonToken.VALUE_TRUE;
        parser.skipChildren();
      }
    }
  }
}
