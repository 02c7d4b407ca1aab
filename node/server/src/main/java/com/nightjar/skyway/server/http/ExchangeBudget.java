package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the buffers of one {@link Exchange} to its caller: first the request, then each write. It
 * is confined to the connection's event loop.
 */
final class ExchangeBudget {
  /** This much is free on a connection with few streams, so a health check is never refused. */
  private static final int MAX_EXEMPT_BYTES = 4 << 10;

  private final BufferBudget.Lease lease;
  private final BooleanSupplier hasManyStreams;
  private String account = BufferBudget.TOKENLESS_ACCOUNT;
  private boolean isTokenless = true;
  private long requestBytes;

  /** A usual exchange reserves nothing, and so need not lock its lease. */
  private boolean mayHoldBytes;

  ExchangeBudget(BufferBudget.Lease lease, BooleanSupplier hasManyStreams) {
    this.lease = lease;
    this.hasManyStreams = hasManyStreams;
  }

  /** Sets the account of later reservations. */
  void setAccount(String newAccount) {
    // The same string is recognized without a read of its bytes, which may have left the cache.
    if (!account.equals(newAccount)) {
      account = newAccount;
      isTokenless = newAccount.equals(BufferBudget.TOKENLESS_ACCOUNT);
    }
  }

  boolean isTokenless() {
    return isTokenless;
  }

  /** Sets the size of the request's head and body, or raises {@link RequestException}. */
  void reserveRequest(long byteCount) {
    requestBytes = BufferBudget.STREAM_BYTES + byteCount;
    if (isExempt(requestBytes)) {
      releaseBytes();
    } else {
      mayHoldBytes = true;
      lease.reserveRequest(account, requestBytes);
    }
  }

  /** Admission control bounds the small requests that are complete and have a verified token. */
  void chargeCompleteRequest() {
    if (account.equals(BufferBudget.UNVERIFIED_ACCOUNT)) {
      return;
    }
    if (requestBytes <= BufferBudget.MAX_SMALL_BYTES) {
      releaseBytes();
      return;
    }
    try {
      mayHoldBytes = true;
      lease.reserveRequest(account, requestBytes);
    } catch (RequestException _) {
      // The request cannot be refused any more, and keeps its earlier reservation.
    }
  }

  /** Replaces the reservation by that of a write. Returns the refusal, or null. */
  @Nullable RequestException tryReserveOutput(long byteCount) {
    try {
      if (isExempt(BufferBudget.STREAM_BYTES + byteCount)) {
        releaseBytes();
      } else {
        mayHoldBytes = true;
        lease.reserveResponse(account, BufferBudget.STREAM_BYTES + byteCount);
      }
      return null;
    } catch (RequestException refusal) {
      return refusal;
    }
  }

  void releaseBytes() {
    if (mayHoldBytes) {
      mayHoldBytes = false;
      lease.releaseBytes();
    }
  }

  static boolean isSmallOutput(long byteCount) {
    return BufferBudget.STREAM_BYTES + byteCount <= BufferBudget.MAX_SMALL_BYTES;
  }

  private boolean isExempt(long byteCount) {
    return byteCount <= MAX_EXEMPT_BYTES && !hasManyStreams.getAsBoolean();
  }
}
