package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;

/** A read in {@link RepairQueue#readWithoutWaiting} needs a block that is being repaired. */
public final class PendingRepairException extends RequestException {
  private static final long serialVersionUID = 1;

  public PendingRepairException() {
    super(ErrorCode.UNAVAILABLE, "the node is repairing a damaged block that the request needs");
  }
}
