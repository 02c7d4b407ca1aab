package com.nightjar.skyway.server.limits;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A limited amount, of which no account gets more once it holds half. It is thread-safe. */
public final class SharedQuota {
  private static final int RESERVE_DIVISOR = 4;

  /** An account that holds less than this fraction of the limit may use the reserve. */
  private static final int SMALL_SHARE_DIVISOR = 128;

  /** Up to this many accounts keep an empty share, because most of them return at once. */
  private static final int MAX_RETAINED_SHARE_COUNT = 4096;

  private static final class Share {
    long amount;
  }

  private final String description;
  private final long limit;
  private final long maxLargeTotal;
  private final long maxTotal;
  private final Map<String, Share> shareByAccount = new HashMap<>();
  private long totalAmount;

  public SharedQuota(String description, long limit) {
    this(description, limit, limit, limit);
  }

  private SharedQuota(String description, long limit, long maxLargeTotal, long maxTotal) {
    this.maxLargeTotal = maxLargeTotal;
    this.maxTotal = maxTotal;
    this.description = description;
    this.limit = limit;
  }

  /** Keeps the last quarter for accounts that hold little, so that a few cannot take everything. */
  public static SharedQuota createWithReserve(String description, long limit) {
    return new SharedQuota(description, limit, limit - limit / RESERVE_DIVISOR, limit);
  }

  /** Lets accounts that hold little exceed {@code limit} by a quarter. */
  public static SharedQuota createWithExtraReserve(String description, long limit) {
    return new SharedQuota(description, limit, limit, limit + limit / RESERVE_DIVISOR);
  }

  /**
   * Returns the action that releases {@code amount}, to be run once, or raises {@link
   * ErrorCode#OVERLOADED}.
   */
  public Runnable reserveAmount(String account, long amount) {
    return reserveAmount(account, amount, 0);
  }

  /** Disregards {@code exemptAmount} of what {@code account} holds. */
  public Runnable reserveAmount(String account, long amount, long exemptAmount) {
    Runnable release = tryReserveAmount(account, amount, exemptAmount);
    if (release == null) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the node has a limit of %d %s, and one operator may have half"
              .formatted(limit, description));
    }
    return release;
  }

  synchronized @Nullable Runnable tryReserveAmount(String account, long amount, long exemptAmount) {
    Share known = shareByAccount.get(account);
    long heldAmount = (known == null ? 0 : known.amount) - exemptAmount;
    long permittedTotal = heldAmount < limit / SMALL_SHARE_DIVISOR ? maxTotal : maxLargeTotal;
    if (totalAmount - exemptAmount + amount > permittedTotal || heldAmount >= limit / 2) {
      return null;
    }
    Share share = known == null ? shareByAccount.computeIfAbsent(account, _ -> new Share()) : known;
    share.amount += amount;
    totalAmount += amount;
    return () -> releaseAmount(account, share, amount);
  }

  private synchronized void releaseAmount(String account, Share share, long amount) {
    share.amount -= amount;
    totalAmount -= amount;
    if (share.amount == 0 && shareByAccount.size() > MAX_RETAINED_SHARE_COUNT) {
      shareByAccount.remove(account, share);
    }
  }
}
