package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.ZoneDays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value of a secondary index. A term is a hash, so a scan by it can yield other plans too.
 *
 * @param key identifies the term on disk. For a label it is the prefix of the plans' ids
 * @param signature bits that {@link #computeSignature} sets for every plan with the term
 */
public record IndexTerm(long key, long signature, boolean isLabel) {
  // The seeds of the kinds of terms. They and the hash functions are part of the stored format.
  // Format 3 used 11 for groups of labels.
  private static final long OPERATOR = 1;
  private static final long STATUS = 2;
  private static final long OPERATOR_DAY = 3;
  private static final long ZONE_DAY = 4;
  private static final long CONSTRAINED_ZONE = 5;
  private static final long CONSTRAINED_CORRIDOR = 6;
  private static final long WITHDRAWAL = 7;
  private static final long CLOSURE = 8;
  private static final long INACTIVE_TARGET = 9;
  private static final long CHANGE = 10;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private static final int SIGNATURE_BIT_COUNT = 8;
  private static final long REPLACEMENT_SIGNATURE = selectBits(combineHash(WITHDRAWAL, 0));

  /** Admitted plans with a freeze or a capacity cap of 0. */
  public static final IndexTerm CLOSURES = new IndexTerm(combineHash(CLOSURE, 0), 0, false);

  /** Admitted changes of the configuration. */
  public static final IndexTerm CHANGES = new IndexTerm(combineHash(CHANGE, 0), 0, false);

  public static IndexTerm ofLabel(String operator, String reference) {
    long prefix = PlanCodec.hashReference(operator, reference);
    return new IndexTerm(prefix, selectBits(combineHash(prefix, 0)), true);
  }

  public static IndexTerm ofOperator(String operator) {
    long key = getOperatorKey(hashText(operator));
    return new IndexTerm(key, selectBits(key), false);
  }

  /** Returns the term of a verdict other than admitted, of one operator or of all. */
  public static IndexTerm ofStatus(Status status, @Nullable String operator) {
    long key = hashText(STATUS, status.getApiName());
    return operator == null
        ? new IndexTerm(key, selectBits(key), false)
        : new IndexTerm(
            hashText(key, operator), selectBits(key) | ofOperator(operator).signature, false);
  }

  /**
   * Returns the terms of an operator's admitted flights, one for each UTC day of {@code window}.
   */
  public static List<IndexTerm> listFlightTerms(String operator, Window window) {
    return listDayTerms(
        getOperatorFlightsKey(hashText(operator)), ofOperator(operator).signature, window);
  }

  /**
   * Returns the terms of the admitted flights in a zone, one for each UTC day of {@code window}.
   */
  public static List<IndexTerm> listFlightTerms(int zone, Window window) {
    return listDayTerms(getFlightsKey(zone), 0, window);
  }

  public static IndexTerm ofConstrainedZone(int zone) {
    return new IndexTerm(combineHash(CONSTRAINED_ZONE, zone), 0, false);
  }

  public static IndexTerm ofConstrainedCorridor(String name) {
    return new IndexTerm(hashText(CONSTRAINED_CORRIDOR, name), 0, false);
  }

  /** Returns the term of other operators' plans that replaced one of {@code owner}. */
  public static IndexTerm ofWithdrawal(String owner) {
    return new IndexTerm(hashText(WITHDRAWAL, owner), REPLACEMENT_SIGNATURE, false);
  }

  /** Returns the term of the plans that were excluded because {@code target} was not active. */
  public static IndexTerm ofInactiveTarget(PlanId target) {
    return new IndexTerm(
        combineHash(INACTIVE_TARGET, target.hashHigh()),
        REPLACEMENT_SIGNATURE | ofStatus(Status.EXCLUDED, null).signature,
        false);
  }

  /** Returns a 64-bit Bloom filter of the terms that follow from a plan's header and verdict. */
  static long computeSignature(
      long idPrefix, long operatorHash, Status status, boolean hasTargets) {
    return selectBits(combineHash(idPrefix & PlanId.REFERENCE_MASK, 0))
        | selectBits(getOperatorKey(operatorHash))
        | (status == Status.ADMITTED ? 0 : ofStatus(status, null).signature)
        | (hasTargets ? REPLACEMENT_SIGNATURE : 0);
  }

  /** Returns the argument of the next methods for a plan, without a string for an ASCII name. */
  static long hashOperator(byte[] content) {
    int offset = PlanCodec.findOperatorOffset(content);
    long hash = FNV_OFFSET_BASIS;
    int allBytes = content[offset];
    for (int endOffset = offset + allBytes; offset < endOffset; ) {
      allBytes |= content[++offset];
      hash = (hash ^ content[offset]) * FNV_PRIME;
    }
    return allBytes >= 0 ? hash : hashText(PlanCodec.decodeOperator(content));
  }

  static long getOperatorKey(long operatorHash) {
    return combineHash(OPERATOR, operatorHash);
  }

  /** Returns the base of {@link #getDayKey} for an operator's flights. */
  static long getOperatorFlightsKey(long operatorHash) {
    return combineHash(OPERATOR_DAY, operatorHash);
  }

  /** Returns the base of {@link #getDayKey} for the flights in a zone. */
  static long getFlightsKey(int zone) {
    return combineHash(ZONE_DAY, zone);
  }

  static long getDayKey(long baseKey, long day) {
    return combineHash(baseKey, day);
  }

  private static List<IndexTerm> listDayTerms(long baseKey, long signature, Window window) {
    List<IndexTerm> terms = new ArrayList<>();
    for (long day = Math.floorDiv(window.getStartSeconds(), ZoneDays.DAY_SECONDS);
        day * ZoneDays.DAY_SECONDS < window.getEndSeconds();
        day++) {
      terms.add(new IndexTerm(getDayKey(baseKey, day), signature, false));
    }
    return terms;
  }

  private static long selectBits(long hash) {
    long bits = 0;
    for (int index = 0; index < SIGNATURE_BIT_COUNT; index++) {
      bits |= 1L << (hash >>> 6 * index);
    }
    return bits;
  }

  private static long hashText(long seed, String text) {
    return combineHash(seed, hashText(text));
  }

  /** Uses FNV-1a over the UTF-16 code units. */
  private static long hashText(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return hash;
  }

  /** Uses the finalizer of SplitMix64. */
  private static long combineHash(long seed, long value) {
    long hash = seed * 0x9e3779b97f4a7c15L + value;
    hash = (hash ^ hash >>> 30) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ hash >>> 27) * 0x94d049bb133111ebL;
    return hash ^ hash >>> 31;
  }
}
