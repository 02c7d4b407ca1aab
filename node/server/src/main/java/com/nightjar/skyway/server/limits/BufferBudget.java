package com.nightjar.skyway.server.limits;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the node holds of unfinished requests and unsent answers. Small buffers have a quota
 * of their own, so that large ones cannot crowd out usual plans, and so have clients without a
 * valid token. It is thread-safe.
 */
public final class BufferBudget {
  /** The account of requests without a valid token. */
  public static final String TOKENLESS_ACCOUNT = "\0tokenless";

  /** The account of requests whose token is being verified. */
  public static final String UNVERIFIED_ACCOUNT = "\0unverified";

  /** The estimated size of an open stream without its headers and buffers. */
  public static final int STREAM_BYTES = 1 << 10;

  public static final int MAX_SMALL_BYTES = 40 << 10;

  /**
   * Output that exceeds its quota and cannot be refused is dropped unless it is sent in this time.
   */
  public static final long EXCESS_TIMEOUT_SECONDS = 3;

  private static final long MAX_REQUEST_BYTES = 128L << 20;
  private static final long MAX_RESPONSE_BYTES = 256L << 20;

  private final SharedQuota anonymousQuota =
      new SharedQuota("bytes of requests without a verified token", 64L << 20);
  private final SharedQuota smallQuota =
      SharedQuota.createWithReserve(
          "bytes of small unfinished requests and unsent answers", 128L << 20);
  private final SharedQuota requestShares =
      SharedQuota.createWithReserve("bytes of large requests", MAX_REQUEST_BYTES);
  private final MemoryBudget requests = new MemoryBudget("request bodies", MAX_REQUEST_BYTES);
  private final SharedQuota expansionQuota =
      SharedQuota.createWithReserve("bytes of cells under requests' H3 parents", MAX_REQUEST_BYTES);
  private final SharedQuota urgentExpansionQuota =
      SharedQuota.createWithReserve(
          "bytes of cells under urgent requests' H3 parents", MAX_REQUEST_BYTES / 2);
  private final SharedQuota windowQuota =
      SharedQuota.createWithReserve(
          "bytes of flow-control windows of SubmitPlans calls", 256L << 20);
  private final SharedQuota windowExtensionQuota =
      new SharedQuota("bytes of enlarged flow-control windows", 48L << 20);
  private final SharedQuota answerQuota =
      SharedQuota.createWithReserve("bytes of unsent answers", MAX_RESPONSE_BYTES);

  /**
   * Returns the action that releases the reservation, to be run once. What {@code lease} already
   * holds never counts against the request, so it succeeds if it is alone.
   */
  public Runnable reserveResponseRemainder(String account, long byteCount, @Nullable Lease lease) {
    return answerQuota.reserveAmount(
        account, byteCount, lease == null ? 0 : lease.getResponseBytes());
  }

  /** Returns the action that releases the reservation, to be run once. */
  public Runnable reserveLargeResponse(String account, long byteCount) {
    if (byteCount > MAX_RESPONSE_BYTES) {
      throw RequestException.createLimitExceeded(
          "the answer needs over %d MiB of memory; read a smaller area or page",
          MAX_RESPONSE_BYTES >> 20);
    }
    return answerQuota.reserveAmount(account, byteCount);
  }

  /** Reserves expanded cells. Returns the action that releases them, to be run once. */
  public Runnable reserveExpansion(String account, long cellCount, boolean isUrgent) {
    return (isUrgent ? urgentExpansionQuota : expansionQuota)
        .reserveAmount(account, Long.BYTES * cellCount);
  }

  /** Returns the action that releases the reservation, or null if the window must stay small. */
  public @Nullable Runnable tryReserveWindowExtension(String account, long byteCount) {
    return windowExtensionQuota.tryReserveAmount(account, byteCount, 0);
  }

  public Lease createLease() {
    return new Lease();
  }

  private @Nullable SharedQuota findCommonQuota(String account, long byteCount) {
    if (account.equals(TOKENLESS_ACCOUNT) || account.equals(UNVERIFIED_ACCOUNT)) {
      return anonymousQuota;
    }
    return byteCount <= MAX_SMALL_BYTES ? smallQuota : null;
  }

  /** An insecure cluster has one account, the empty one, which may have the whole budget. */
  private Runnable reserveLargeRequest(String account, long byteCount) {
    requests.reserveBytes(byteCount);
    try {
      Runnable releaseShare =
          requestShares.reserveAmount(account, account.isEmpty() ? 0 : byteCount);
      return () -> {
        releaseShare.run();
        requests.releaseBytes(byteCount);
      };
    } catch (RequestException exception) {
      requests.releaseBytes(byteCount);
      throw exception;
    }
  }

  /**
   * Holds one reservation at a time. A new one replaces it, or raises {@link RequestException}. It
   * is thread-safe.
   */
  public final class Lease implements AutoCloseable {
    private @Nullable Runnable release;
    private long answerBytes;
    private boolean isClosed;

    private Lease() {}

    /** A refusal leaves the previous reservation. */
    public synchronized void reserveRequest(String account, long byteCount) {
      requireOpen();
      SharedQuota quota = findCommonQuota(account, byteCount);
      replaceReservation(
          quota == null
              ? reserveLargeRequest(account, byteCount)
              : quota.reserveAmount(account, byteCount));
    }

    /**
     * The previous reservation is released first, so that a growing answer does not refuse itself.
     */
    public synchronized void reserveResponse(String account, long byteCount) {
      requireOpen();
      releaseBytes();
      SharedQuota quota = findCommonQuota(account, byteCount);
      release =
          quota == null
              ? reserveLargeResponse(account, byteCount)
              : quota.reserveAmount(account, byteCount);
      answerBytes = quota == null ? byteCount : 0;
    }

    /** Returns what the lease holds of the quota of large answers. */
    public synchronized long getResponseBytes() {
      return answerBytes;
    }

    /** Reserves what a client may send on a stream before the node reads it. */
    public synchronized void reserveWindow(String account, long byteCount) {
      requireOpen();
      replaceReservation(windowQuota.reserveAmount(account, byteCount));
    }

    public synchronized void releaseBytes() {
      replaceReservation(null);
    }

    /** Releases the reservation, and refuses later ones. */
    @Override
    public synchronized void close() {
      isClosed = true;
      releaseBytes();
    }

    public synchronized void requireOpen() {
      if (isClosed) {
        throw new RequestException(ErrorCode.UNAVAILABLE, "the client has closed the request");
      }
    }

    private void replaceReservation(@Nullable Runnable newRelease) {
      if (release != null) {
        release.run();
      }
      release = newRelease;
      answerBytes = 0;
    }
  }
}
