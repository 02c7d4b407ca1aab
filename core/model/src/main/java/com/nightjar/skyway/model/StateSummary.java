package com.nightjar.skyway.model;

import java.util.HexFormat;
import java.util.List;

/**
 * Counts and a digest of a set of decided plans. The digest is a sum of hashes, one for each
 * verdict and one for each active plan, so it depends neither on the order nor on the number of
 * shards.
 */
public record StateSummary(
    long admittedCount,
    long excludedCount,
    long quarantinedCount,
    long digestHigh,
    long digestLow) {
  public static final StateSummary EMPTY = new StateSummary(0, 0, 0, 0, 0);

  private static final long HIGH_SEED = 0x9e3779b97f4a7c15L;
  private static final long LOW_SEED = 0xd1b54a32d192ed03L;

  public static StateSummary readFrom(BinaryReader reader) {
    return new StateSummary(
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readLong(),
        reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarint(admittedCount).writeVarint(excludedCount).writeVarint(quarantinedCount);
    writer.writeLong(digestHigh).writeLong(digestLow);
  }

  /** Adds a plan that replaces {@code targets}. Only the shard of its home zone does so. */
  public StateSummary addPlan(DecidedPlan plan, List<PlanId> targets) {
    Status status = plan.verdict().status();
    long idHigh = hashId(HIGH_SEED, plan.getId());
    long idLow = hashId(LOW_SEED, plan.getId());
    long high = hashDecision(idHigh, plan);
    long low = hashDecision(idLow, plan);
    Conflict conflict = plan.verdict().conflict();
    if (conflict != null) {
      BinaryWriter writer = new BinaryWriter(64 + 3 * Long.BYTES * conflict.core().size());
      conflict.writeTo(writer);
      // One loop lets the processor overlap the two chains of multiplications.
      for (int offset = 0; offset < writer.getByteCount(); offset++) {
        high = mixValue(high, writer.getBuffer()[offset]);
        low = mixValue(low, writer.getBuffer()[offset]);
      }
    }
    if (status == Status.ADMITTED) {
      high += idHigh - hashIds(HIGH_SEED, targets);
      low += idLow - hashIds(LOW_SEED, targets);
    }
    // The counts are those of the listing, which omits the changes of the configuration.
    int count = plan.getId().isChange() ? 0 : 1;
    return new StateSummary(
        admittedCount + (status == Status.ADMITTED ? count : 0),
        excludedCount + (status == Status.EXCLUDED ? count : 0),
        quarantinedCount + (status == Status.QUARANTINED ? count : 0),
        digestHigh + high,
        digestLow + low);
  }

  /** Returns the summary of the union of two disjoint sets. */
  public StateSummary addSummary(StateSummary other) {
    return new StateSummary(
        admittedCount + other.admittedCount,
        excludedCount + other.excludedCount,
        quarantinedCount + other.quarantinedCount,
        digestHigh + other.digestHigh,
        digestLow + other.digestLow);
  }

  /** Returns the summary without {@code subset}. */
  public StateSummary subtractSummary(StateSummary subset) {
    return new StateSummary(
        admittedCount - subset.admittedCount,
        excludedCount - subset.excludedCount,
        quarantinedCount - subset.quarantinedCount,
        digestHigh - subset.digestHigh,
        digestLow - subset.digestLow);
  }

  public String formatDigest() {
    return HexFormat.of().toHexDigits(digestHigh) + HexFormat.of().toHexDigits(digestLow);
  }

  /** Returns the digest of the union of disjoint sets, given their formatted {@code digests}. */
  public static String addDigests(List<String> digests) {
    return digests.stream()
        .map(digest ->
            new StateSummary(
                0,
                0,
                0,
                HexFormat.fromHexDigitsToLong(digest, 0, 2 * Long.BYTES),
                HexFormat.fromHexDigitsToLong(digest, 2 * Long.BYTES, digest.length())))
        .reduce(EMPTY, StateSummary::addSummary)
        .formatDigest();
  }

  private static long hashDecision(long idHash, DecidedPlan plan) {
    return mixValue(mixValue(idHash, plan.position()), plan.verdict().status().ordinal());
  }

  private static long hashIds(long seed, List<PlanId> ids) {
    long sum = 0;
    for (int index = 0; index < ids.size(); index++) {
      sum += hashId(seed, ids.get(index));
    }
    return sum;
  }

  private static long hashId(long seed, PlanId id) {
    return mixValue(mixValue(mixValue(seed, id.prefix()), id.hashHigh()), id.hashLow());
  }

  /** The SplitMix64 finalizer. It is fixed here because digests are stored. */
  private static long mixValue(long hash, long value) {
    long mixed = hash + HIGH_SEED + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
