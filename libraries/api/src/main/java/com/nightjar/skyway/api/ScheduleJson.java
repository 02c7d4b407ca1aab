package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.UtcOffsets;
import com.nightjar.skyway.model.WeeklySchedule;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The format of a constraint's field {@code schedule}. */
final class ScheduleJson {
  private static final List<String> FIELDS = List.of("time_zone", "periods", "utc_offsets");
  private static final List<String> REQUIRED_FIELDS = List.of("time_zone", "periods");
  private static final List<String> PERIOD_FIELDS = List.of("days", "start", "end");
  private static final List<String> DAY_NAMES =
      List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");
  private static final String END_OF_DAY = "24:00";

  private ScheduleJson() {}

  static WeeklySchedule readSchedule(JsonInput input) throws IOException {
    String timeZone = "";
    List<WeeklySchedule.Period> periods = new ArrayList<>();
    UtcOffsets offsets = null;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "time_zone" -> timeZone = input.readString();
        case "periods" ->
            input
                .readList(ScheduleJson::readPeriods, WeeklySchedule.MAX_PERIOD_COUNT)
                .forEach(periods::addAll);
        case "utc_offsets" -> offsets = readOffsets(input);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    return offsets == null
        ? WeeklySchedule.of(timeZone, periods)
        : new WeeklySchedule(timeZone, periods, offsets);
  }

  static void writeSchedule(JsonGenerator generator, WeeklySchedule schedule) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("time_zone", schedule.timeZone());
    generator.writeArrayFieldStart("periods");
    for (WeeklySchedule.Period period : schedule.periods()) {
      generator.writeStartObject();
      generator.writeArrayFieldStart("days");
      generator.writeString(DAY_NAMES.get(period.day().getValue() - 1));
      generator.writeEndArray();
      generator.writeStringField("start", formatTime(period.startSecond()));
      generator.writeStringField("end", formatTime(period.endSecond()));
      generator.writeEndObject();
    }
    generator.writeEndArray();
    BinaryWriter offsets = new BinaryWriter(64);
    schedule.offsets().writeTo(offsets);
    generator.writeBinaryField("utc_offsets", offsets.toByteArray());
    generator.writeEndObject();
  }

  private static List<WeeklySchedule.Period> readPeriods(JsonInput input) throws IOException {
    List<DayOfWeek> days = List.of();
    int startSecond = 0;
    int endSecond = 0;
    JsonInput.Fields fields = input.startObject(PERIOD_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "days" -> days = input.readList(ScheduleJson::readDay, DAY_NAMES.size());
        case "start" -> startSecond = readSecondOfDay(input);
        case "end" -> endSecond = readSecondOfDay(input);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(PERIOD_FIELDS);
    return WeeklySchedule.Period.repeatOnDays(days, startSecond, endSecond);
  }

  private static DayOfWeek readDay(JsonInput input) throws IOException {
    int index = DAY_NAMES.indexOf(input.readString());
    if (index < 0) {
      throw input.createMismatch("one of " + DAY_NAMES);
    }
    return DayOfWeek.of(index + 1);
  }

  private static int readSecondOfDay(JsonInput input) throws IOException {
    String text = input.readString();
    if (!text.matches("([01]\\d|2[0-3])(:[0-5]\\d){1,2}|24:00(:00)?")) {
      throw input.createMismatch("a local time from 00:00 to 24:00, as HH:MM or HH:MM:SS");
    }
    return text.startsWith(END_OF_DAY)
        ? WeeklySchedule.DAY_SECONDS
        : LocalTime.parse(text).toSecondOfDay();
  }

  private static UtcOffsets readOffsets(JsonInput input) throws IOException {
    String text = input.readString();
    try {
      return UtcOffsets.readFrom(new BinaryReader(Base64.getDecoder().decode(text)));
    } catch (IllegalArgumentException | MalformedDataException _) {
      throw input.createMismatch("the utc_offsets of a saved plan");
    }
  }

  private static String formatTime(int secondOfDay) {
    return secondOfDay == WeeklySchedule.DAY_SECONDS
        ? END_OF_DAY
        : LocalTime.ofSecondOfDay(secondOfDay).toString();
  }
}
