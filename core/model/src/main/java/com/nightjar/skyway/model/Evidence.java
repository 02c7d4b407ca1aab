package com.nightjar.skyway.model;

import java.util.List;
import java.util.Locale;

/**
 * How one replica reached a verdict. Replicas may differ in this, so the digest omits it.
 *
 * <p>If the plan passed the guard, it states that guard: with every plan at or below {@code
 * frontier} applied, the plan is admitted even if all admitted plans between the frontier and the
 * plan count and none of their releases does.
 *
 * @param worstCaseUnits an upper bound, assumed by the guard, on the units in any triple that the
 *     plan reserves, or 0 if it did not pass
 * @param decisionDelayMillis the time from the filing to the verdict, at least 1, or 0 if unknown
 */
public record Evidence(Path path, long frontier, long worstCaseUnits, long decisionDelayMillis) {
  /** The evidence of no shard's vote. */
  public static final Evidence EMPTY = new Evidence(Path.CERTIFIED, Positions.ORIGIN, 0);

  private static final List<Path> PATHS_BY_SEVERITY =
      List.of(Path.CERTIFIED, Path.GUARDED, Path.RESIDUE, Path.INADMISSIBLE);
  private static final List<Path> PATHS = List.of(Path.values());

  /** The decision delay is stored above this many bits of the path. */
  private static final int PATH_BITS = 2;

  /** The ordinals are stored. */
  public enum Path {
    /** Passed the guard, and commutes with all plans that were undecided. */
    CERTIFIED,
    /** Not admissible even in the best case. */
    INADMISSIBLE,
    /** Decided in order with the plans that it conflicts with. */
    RESIDUE,
    /**
     * Passed the guard, but its position matters: it has a freeze or a release, the rules changed,
     * or it waited for a lower attempt of itself.
     */
    GUARDED;

    public static Path parseApiName(String name) {
      return PATHS.stream()
          .filter(path -> path.getApiName().equalsIgnoreCase(name))
          .findFirst()
          .orElseThrow(() ->
              RequestException.createInvalid(
                  "path is \"%.128s\", expected one of %s",
                  name, PATHS.stream().map(Path::getApiName).toList()));
    }

    /** The API's name of {@link #INADMISSIBLE} differs, and clients depend on it. */
    public String getApiName() {
      return this == INADMISSIBLE ? "doomed" : name().toLowerCase(Locale.ROOT);
    }

    public boolean hasPassedGuard() {
      return this == CERTIFIED || this == GUARDED;
    }
  }

  public Evidence(Path path, long frontier, long worstCaseUnits) {
    this(path, frontier, worstCaseUnits, 0);
  }

  /** Reads the evidence of the plan at {@code position}. */
  public static Evidence readFrom(BinaryReader reader, long position) {
    long header = reader.readVarint();
    return new Evidence(
        PATHS.get((int) header & ((1 << PATH_BITS) - 1)),
        position - reader.readSignedVarint(),
        reader.readVarint(),
        header >>> PATH_BITS);
  }

  public Evidence withDecisionDelay(long delayMillis) {
    return new Evidence(path, frontier, worstCaseUnits, delayMillis);
  }

  /**
   * Combines the evidence of two shards' votes. A certificate stays valid under a higher frontier.
   * The operation is commutative, associative and idempotent, and {@link #EMPTY} is its identity.
   */
  public Evidence combineEvidence(Evidence other) {
    Path worstPath =
        path == other.path
                || PATHS_BY_SEVERITY.indexOf(path) > PATHS_BY_SEVERITY.indexOf(other.path)
            ? path
            : other.path;
    return new Evidence(
        worstPath,
        Math.max(frontier, other.frontier),
        worstPath.hasPassedGuard() ? Math.max(worstCaseUnits, other.worstCaseUnits) : 0);
  }

  /** Writes the evidence of the plan at {@code position}. */
  public void writeTo(BinaryWriter writer, long position) {
    writer
        .writeVarint(decisionDelayMillis << PATH_BITS | path.ordinal())
        .writeSignedVarint(position - frontier);
    writer.writeVarint(worstCaseUnits);
  }
}
