package com.nightjar.skyway.model;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A copy of one time zone's rules from 2020 on. It is stored with a plan, so that no verdict
 * depends on a replica's time zone database.
 */
public record UtcOffsets(ZoneRules rules) {
  private static final Instant EARLIEST_TIME = Instant.parse("2020-01-01T00:00:00Z");
  private static final List<DayOfWeek> DAYS = List.of(DayOfWeek.values());
  private static final List<ZoneOffsetTransitionRule.TimeDefinition> TIME_DEFINITIONS =
      List.of(
          ZoneOffsetTransitionRule.TimeDefinition.UTC,
          ZoneOffsetTransitionRule.TimeDefinition.WALL,
          ZoneOffsetTransitionRule.TimeDefinition.STANDARD);

  /**
   * Decoded rules take up to 13 KB, so all schedules share one instance. Clients cannot state
   * rules, so the size is bounded by the zones of the nodes' databases. Fixed offsets are left out.
   */
  private static final Map<UtcOffsets, UtcOffsets> INTERNED = new ConcurrentHashMap<>();

  /** Copies the rules from this process's database, or raises {@link RequestException}. */
  public static UtcOffsets loadOffsets(String timeZone) {
    try {
      return copyRules(ZoneId.of(timeZone).getRules());
    } catch (DateTimeException _) {
      throw RequestException.createInvalid(
          "schedule.time_zone is \"%.64s\", expected an IANA time zone or an offset like +02:00",
          timeZone);
    }
  }

  public static UtcOffsets readFrom(BinaryReader reader) {
    try {
      return createOffsets(
          readOffset(reader),
          reader.readList(UtcOffsets::readTransition),
          reader.readList(UtcOffsets::readYearlyRule));
    } catch (DateTimeException | IllegalArgumentException exception) {
      throw new MalformedDataException(
          "the rules of a time zone are invalid: " + exception.getMessage());
    }
  }

  public void writeTo(BinaryWriter writer) {
    writeOffset(rules.getOffset(EARLIEST_TIME), writer);
    writer.writeList(rules.getTransitions(), UtcOffsets::writeTransition);
    writer.writeList(rules.getTransitionRules(), UtcOffsets::writeYearlyRule);
  }

  /** Keeps one older transition, because the yearly rules apply only after a listed one. */
  private static UtcOffsets copyRules(ZoneRules rules) {
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    int olderCount =
        (int)
            transitions.stream()
                .filter(entry -> entry.getInstant().isBefore(EARLIEST_TIME))
                .count();
    return createOffsets(
        rules.getOffset(EARLIEST_TIME),
        transitions.subList(Math.max(0, olderCount - 1), transitions.size()),
        rules.getTransitionRules());
  }

  private static UtcOffsets createOffsets(
      ZoneOffset earliestOffset,
      List<ZoneOffsetTransition> transitions,
      List<ZoneOffsetTransitionRule> yearlyRules) {
    ZoneOffset baseOffset =
        transitions.isEmpty() ? earliestOffset : transitions.getFirst().getOffsetBefore();
    UtcOffsets offsets =
        new UtcOffsets(ZoneRules.of(baseOffset, baseOffset, List.of(), transitions, yearlyRules));
    return transitions.isEmpty() ? offsets : INTERNED.computeIfAbsent(offsets, _ -> offsets);
  }

  private static void writeTransition(ZoneOffsetTransition transition, BinaryWriter writer) {
    writer.writeSignedVarint(transition.toEpochSecond());
    writeOffset(transition.getOffsetBefore(), writer);
    writeOffset(transition.getOffsetAfter(), writer);
  }

  private static ZoneOffsetTransition readTransition(BinaryReader reader) {
    long unixSeconds = reader.readSignedVarint();
    ZoneOffset offsetBefore = readOffset(reader);
    return ZoneOffsetTransition.of(
        LocalDateTime.ofEpochSecond(unixSeconds, 0, offsetBefore),
        offsetBefore,
        readOffset(reader));
  }

  private static void writeYearlyRule(ZoneOffsetTransitionRule rule, BinaryWriter writer) {
    writer.writeVarint(rule.getMonth().getValue()).writeSignedVarint(rule.getDayOfMonthIndicator());
    writer.writeOptional(
        rule.getDayOfWeek(), (day, output) -> output.writeVarint(DAYS.indexOf(day)));
    writer.writeVarint(rule.getLocalTime().toSecondOfDay()).writeBoolean(rule.isMidnightEndOfDay());
    writer.writeVarint(TIME_DEFINITIONS.indexOf(rule.getTimeDefinition()));
    writeOffset(rule.getStandardOffset(), writer);
    writeOffset(rule.getOffsetBefore(), writer);
    writeOffset(rule.getOffsetAfter(), writer);
  }

  private static ZoneOffsetTransitionRule readYearlyRule(BinaryReader reader) {
    return ZoneOffsetTransitionRule.of(
        Month.of(reader.readInt()),
        (int) reader.readSignedVarint(),
        reader.readOptional(input -> input.readElement(DAYS)),
        LocalTime.ofSecondOfDay(reader.readInt()),
        reader.readBoolean(),
        reader.readElement(TIME_DEFINITIONS),
        readOffset(reader),
        readOffset(reader),
        readOffset(reader));
  }

  private static void writeOffset(ZoneOffset offset, BinaryWriter writer) {
    writer.writeSignedVarint(offset.getTotalSeconds());
  }

  private static ZoneOffset readOffset(BinaryReader reader) {
    return ZoneOffset.ofTotalSeconds((int) reader.readSignedVarint());
  }
}
