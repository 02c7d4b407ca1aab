package com.nightjar.skyway.model;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * When a request was first sent, which decides whether a plan is a later change that the request
 * must not undo. It is compared with filing times, because positions stand still in a downtime.
 *
 * @param asOfMicros the request's {@code as_of}, in Unix microseconds of the service time
 * @param session the request's session token, or {@link Positions#ORIGIN}
 */
public record RequestTime(long asOfMicros, long session) {
  /** How far a filing time may lead a client's estimate of the service time. */
  private static final long MAX_ERROR_MICROS = 2_000_000;

  public static RequestTime of(Instant asOf, long session) {
    return new RequestTime(ChronoUnit.MICROS.between(Instant.EPOCH, asOf), session);
  }

  /** A request follows the plans of its session, but a resend's session also covers later ones. */
  public boolean mayPrecedeFiling(long position, long filedMicros) {
    return filedMicros > asOfMicros + (position <= session ? MAX_ERROR_MICROS : 0);
  }

  /** A filing time after {@code nowMicros} stems from clocks that were ahead, so it is no proof. */
  public boolean precedesFiling(long position, long filedMicros, long nowMicros) {
    return mayPrecedeFiling(position, filedMicros) && filedMicros <= nowMicros + MAX_ERROR_MICROS;
  }
}
