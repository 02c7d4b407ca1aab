package com.nightjar.skyway.server.admission;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Collects the {@link PlanPriority.Effects} of a plan, a flight or an amendment before parsing. */
public final class WriteSummary {
  /** Stands for an absent or invalid time. */
  public static final long UNKNOWN_NANOS = Window.OPEN_END_NANOS;

  private static final JsonFactory JSON = new JsonFactory();

  private final List<Window> route = new ArrayList<>();
  private boolean hasTarget;
  private boolean isEmergency;
  private boolean isIntervention;

  public WriteSummary(boolean hasTarget, boolean isEmergency, boolean isIntervention) {
    this.hasTarget = hasTarget;
    this.isEmergency = isEmergency;
    this.isIntervention = isIntervention;
  }

  /** Reads a request's body without validating it. One that is not JSON is not urgent. */
  public static WriteSummary readJson(byte[] body, int length, boolean isAmendment) {
    WriteSummary summary = new WriteSummary(isAmendment, /* isEmergency= */ false, isAmendment);
    try (JsonParser parser = JSON.createParser(body, 0, length)) {
      parser.nextToken();
      summary.readFields(parser, /* isReservation= */ false);
      return summary;
    } catch (IOException | RequestException _) {
      return createEmpty();
    }
  }

  /** Returns whether the body is a batch of only urgent flights, so that none gains by another. */
  public static boolean isUrgentBatch(byte[] body, int length, Instant now) {
    try (JsonParser parser = JSON.createParser(body, 0, length)) {
      parser.nextToken();
      boolean isUrgent =
          "flights".equals(parser.nextFieldName()) && parser.nextToken() == JsonToken.START_ARRAY;
      while (isUrgent && parser.nextToken() == JsonToken.START_OBJECT) {
        WriteSummary summary = createEmpty();
        summary.readFields(parser, /* isReservation= */ false);
        isUrgent = summary.isUrgent(now);
      }
      return isUrgent;
    } catch (IOException | RequestException _) {
      return false;
    }
  }

  private static WriteSummary createEmpty() {
    return new WriteSummary(
        /* hasTarget= */ false, /* isEmergency= */ false, /* isIntervention= */ false);
  }

  /** Adds a reservation, or coordinates. A route without an end is taken to be short. */
  public void addRoute(long startNanos, long endNanos) {
    route.add(new Window(startNanos, endNanos == UNKNOWN_NANOS ? startNanos : endNanos));
  }

  /** An emergency of a caller without that scope is urgent too, but only gets its 403 sooner. */
  public boolean isUrgent(Instant now) {
    return PlanPriority.of(
            new PlanPriority.Effects(isEmergency, isIntervention, hasTarget, route),
            Instant.EPOCH.until(now).toNanos())
        .isUrgent();
  }

  public boolean hasRoute() {
    return !route.isEmpty();
  }

  private void readFields(JsonParser parser, boolean isReservation) throws IOException {
    boolean hasRoute = isReservation;
    long startNanos = UNKNOWN_NANOS;
    long endNanos = UNKNOWN_NANOS;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (name.equals("plan") && token == JsonToken.START_OBJECT) {
        readFields(parser, /* isReservation= */ false);
      } else if (name.equals("reservations") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          readFields(parser, /* isReservation= */ true);
        }
      } else if (name.equals("replaces") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          hasTarget = true;
        }
      } else if (name.equals("constraints") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          isIntervention |= readIsClosure(parser);
        }
      } else if (name.equals("start") && token == JsonToken.VALUE_STRING) {
        startNanos = Rfc3339.parseTime(name, parser.getText());
      } else if (name.equals("end") && token == JsonToken.VALUE_STRING) {
        endNanos = Rfc3339.parseTime(name, parser.getText());
      } else {
        hasRoute |= name.equals("coordinates") && token != JsonToken.VALUE_NULL;
        isIntervention |= name.equals("unless_started") && token == JsonToken.VALUE_TRUE;
        isIntervention |= name.equals("change") && token == JsonToken.START_OBJECT;
        isEmergency |= name.equals("emergency") && token == JsonToken.VALUE_TRUE;

        parser.skipChildren();
      }
    }
    if (hasRoute) {
      addRoute(startNanos, endNanos);
    }
  }

  /** Reads one constraint. Only caps have a limit. */
  private static boolean readIsClosure(JsonParser parser) throws IOException {
    boolean isClosure = true;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken().isNumeric()) {
        isClosure &=
            !name.equals("limit_db") && (!name.equals("limit") || parser.getDoubleValue() == 0);
      }
      parser.skipChildren();
    }
    return isClosure;
  }
}
