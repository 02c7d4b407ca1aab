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

  private final String description;
  private final long limit;
  private final long reserve;
  private final Map<String, Long> amountByAccount = new HashMap<>();
  private long totalAmount;

  public SharedQuota(String description, long limit) {
    this(description, limit, 0);
  }

  private SharedQuota(String description, long limit, long reserve) {
    this.reserve = reserve;
    this.description = description;
    this.limit = limit;
  }

  /** Keeps the last quarter for accounts that hold little, so that a few cannot take everything. */
  public static SharedQuota createWithReserve(String description, long limit) {
    return new SharedQuota(description, limit, limit / RESERVE_DIVISOR);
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
    long heldAmount = amountByAccount.getOrDefault(account, 0L) - exemptAmount;
    long maxTotal = heldAmount < limit / SMALL_SHARE_DIVISOR ? limit : limit - reserve;
    if (totalAmount - exemptAmount + amount > maxTotal || heldAmount >= limit / 2) {
      return null;
    }
    addAmount(account, amount);
    return () -> addAmount(account, -amount);
  }

  private synchronized void addAmount(String account, long amount) {
    totalAmount += amount;
    amountByAccount.merge(account, amount, Long::sum);
    amountByAccount.remove(account, 0L);
  }
}
