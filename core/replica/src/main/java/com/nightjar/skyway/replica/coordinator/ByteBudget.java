package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory that one worker's requests hold of what they have read. A request's own bytes
 * never count against it, so any request succeeds if it is alone.
 */
final class ByteBudget {
  private static final long MAX_BYTES = 64 << 20;
  private static final long MAX_ACCOUNT_BYTES = MAX_BYTES / 4;

  private final Map<String, Long> bytesByAccount = new HashMap<>();
  private long totalBytes;

  /** Returns an empty lease, which is not refused while it holds at most {@code exemptBytes}. */
  Lease createLease(String account, long exemptBytes) {
    return new Lease(account, exemptBytes);
  }

  /** The bytes of one request. */
  final class Lease {
    private final String account;
    private final long exemptBytes;
    private long heldBytes;
    private boolean isReleased;

    private Lease(String account, long exemptBytes) {
      this.account = account;
      this.exemptBytes = exemptBytes;
    }

    /** Raises {@link ErrorCode#OVERLOADED} if other requests hold too much. */
    void addBytes(long byteCount) {
      if (isReleased) {
        return;
      }
      if (heldBytes + byteCount > exemptBytes
          && (totalBytes - heldBytes > MAX_BYTES
              || bytesByAccount.getOrDefault(account, 0L) - heldBytes > MAX_ACCOUNT_BYTES)) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "other requests hold the node's limit of memory for the plans that they read");
      }
      changeBytes(byteCount);
    }

    /** Returns a handler that releases the lease, and then calls {@code handler}. */
    <T> ResponseHandler<T> releaseBefore(ResponseHandler<T> handler) {
      return ResponseHandlers.createHandler(
          result -> {
            releaseBytes();
            handler.onResult(result);
          },
          error -> {
            releaseBytes();
            handler.onError(error);
          });
    }

    private void releaseBytes() {
      isReleased = true;
      if (heldBytes > 0) {
        changeBytes(-heldBytes);
      }
    }

    private void changeBytes(long difference) {
      heldBytes += difference;
      totalBytes += difference;
      bytesByAccount.merge(account, difference, Long::sum);
      bytesByAccount.remove(account, 0L);
    }
  }
}
